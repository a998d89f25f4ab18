# The row of a dead-station stage hid other faults

**Found by** an independent tester (a model).

**Symptom.** Two line faults of a station that was only cut off shared one row, of a refused stage. A complete answer for the first fault's time had no row.

**Cause.** Every refusal that named the station, from two delays before any stage until 1 s after it, moved into the stage's row. That row is dated at the end of the delay, and the time filter saw only that date.

**Fix.** Only a decided stage takes other rows, and only from its own onset. A time filter also matches the refusals that the row includes.

**Rejected.** Dating the row at the onset. The id, the order and the paging of rows all follow the window.
Ending the row with the unbroken series of refusals was tried too: the re-energization of the dead station, 0.3 s after the trip, then gave each of its lines a row.

**Cost.** Two adjacent time ranges can both list the same stage, with the same id. A stage whose delay restarted leaves the earlier refusals as rows.

**Tests.** `DeadStationRows.*`.
