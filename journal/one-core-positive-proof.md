# With one core, a single failed CT tripped a healthy zone

- **Found by:** an independent tester (a model), with `tools/emt_run.py inject --cores 1`.
- **Symptom:** In 0.5.0, 206 of 10,023 single failures tripped a healthy zone. [More exclusions](one-core-gain-errors.md) left 2 of 20,592.
- **Cause:** A bus tripped once a list of failures was ruled out, so every failure outside the list tripped it. A branch trusted a zero
  bus sum, although a bus fault can cancel a CT's error in it.
- **Fix:** A zone trips only on proof that does not rest on one CT.
  - The onset, decay and saturation tests that tripped a bus are deleted. At first every bus fault was refused, as in the figures below;
    [a later proof](one-core-bus-faults-refused.md) tripped most of them, and was undone.
  - A branch's end needs the voltages whenever it reads the other ends' current with a gain of -1, or from 0 to 2.
- **Tests:** `OneCoreSweepTest.BusFaultThatCancelsTheErrorOfACtTripsNoBranch`; `FailureSweepTest.NoHealthyZoneTrips`, which had allowed three
  trips; `emt.one_core_failures`, which now covers every case. The tests that need the refused faults to trip are expected failures.

## Options and cost

On the 209 faults of seed 9911 without a clock or VT failure. Each row includes the one above.

| The voltages must clear | Refused | p50 / p99, ms |
|---|---|---|
| No further end; only the buses are refused | 88 | 5.3 / 30.6 |
| An end that reads like an open or reversed CT | 89 | 5.5 / 36.6 |
| **An end that reads like a ratio error (chosen)** | 89 | 5.5 / 36.6 |
| The same, within the ripple of the first cycle | 93 | 20.4 / 36.7 |
| Every closed end | 125 | 21.3 / 43.0 |

A wrong gain scales a waveform's ripple too, so the fourth row adds little security. A settled reading that fits only a ratio error gets
the narrow tolerance of 0.6%: with 5%, a ground fault at the documented pickup was refused under load. A healthy trip then needs a ratio
error that begins with a bus fault and cancels it exactly, and a wrong `impedance`.

With the fix, none of 29,703 CT failures (seeds 9911 to 9913 and 21001) tripped a healthy zone. The faults tripped during a CT failure fell
from 63 to 41%.

## Details at 4ae4ff9c

From `docs/one-core.md` of that commit.

### Slope 2

A phase uses slope 2 in two cases:

- It carries a through fault (overcurrent at two terminals, or one terminal feeding a fault behind it), and the
  differential current does not lead the through current by over 7 degrees. The current that a saturated CT loses lags; a
  resistive fault's current leads. While a reverse end's fault current changes, four times its change in a tick widens this test.
  This does not apply to the faulted phase if every CT is verified and none can be the saturated one: it reads the larger
  current, no second current of its bus exceeds 0.9 pu, the voltages locate the fault away from it, or it is undistorted and the
  settled differential current lags its reading by under 27 degrees.
- Both ends have the same magnitude, as with a clock error: within 2%, or within 15% if the differential current is 20 to
  45% of the largest.

Slope 2 is at least 95% if a terminal feeds a fault behind it and its bus is unbalanced, because a CT is then saturated. The same holds behind a failed VT
if two CTs of that bus may saturate alike.

### Supervision

| Cause | Response |
|---|---|
| Any one wrong CT | Its error appears in its bus's current sum too. Each terminal's error bound is 1.25 times that mismatch plus 2% of the bus's largest current, so the error cannot operate a line. |
| A CT that fails while another is saturated | Once the mismatch has rotated by 45 degrees from its peak, the bound uses its distance from that peak. |
| Open or reversed CT | After 22 ms in which it alone explains the mismatch, that terminal has bad quality until the mismatch ends. The `bad_measurement` alarm follows after 600 ms. |

Beside an unmetered feeder there is no bus sum. A CT is then at best steady, and it is suspect if it reads the other
ends' current with a gain of -1 or from 0 to 2. In an overcurrent, saturation of either CT can rotate that reading, so only
unequal infeeds are then not suspect: within 90 degrees, one at least 1.25 times the other, and the smaller without a saturated CT's lead.
A settled reading that exceeds every gain error, including that of the charging current, is never suspect.
Any such reading may still be a spurious current. The branch trips only if the voltages' residual exceeds its
tolerance, in any direction and without its zero sequence.

A line with a failed VT may take 39 ms to trip.

### Open poles

A pole of a healthy branch has either no current or no voltage across it. Where a pole may be open, the voltages' residual therefore counts only in
an operating phase in which the other ends carry a settled current, or one that their samples and checkpoints show to be uninterrupted, and without what the other phases can couple into it.

| End | Doubt | The branch trips |
|---|---|---|
| Reads open | The position is late or wrong, and the CT reads 0 | On such a residual, or if the VT of a closed end has failed |
| Closed, beside an unmetered feeder | A pole is open, and its CT reads a spurious current | On such a residual. Also on one that fits the fault, if the other ends' load has grown or rotated. Never while a phase of a loaded branch has no current at the other ends, now or at a checkpoint |

### A CT that the bus sum does not verify

A bus fault or a second wrong CT can cancel a CT's error in the sum, and the error bound is then too small. Each substation
therefore keeps a status for each CT.

| Status | When | The CT is suspect |
|---|---|---|
| Unknown | Until 20 ms after the sum exceeds the CTs' accuracy (1% of the currents, plus noise), after two currents open or reverse without a change of voltage, or after the breaker opens while a phase reads 0 | Always |
| Steady | After that, until the CT reads its load again, a breaker has cleared the fault, or 550 ms have passed; after an identified failure, and for two CTs whose errors may cancel, only the load counts. Also a CT that keeps reading a fault current that the sum verified. | Until the currents have settled, and if its reading fits a reversed CT |
| Verified | Otherwise | If it reads the other ends' current with a gain of -1, or from 0 to 2 |

Until the currents have settled, a verified CT is also suspect if it reads less than the other ends while the fault may be behind it: it
measured one there and no later one in front; a breaker of its bus has just closed while the branch was energized; two sources of its bus
read no current in an undervoltage; or its current has just ended, or changed its slope without the voltage.
After an earlier disturbance, so is one whose current changes as fast as the other ends', as a reversed CT's does.
Just after the branch has closed, so is one that reads the through current like a saturated CT, if a second CT of its bus may saturate alike.

A branch with a suspect CT trips only if the voltages prove the fault without that CT. On a healthy branch the other ends'
voltage and current give the suspect end's voltage, whatever its CT reads. A fault at the relative distance p from that end
leaves a residual of p times the differential current. The residual must have that direction, and exceed 1% of the voltage
plus 5% of the through current's voltage drop (0.6% for a settled reading that fits only a ratio error, at a balanced bus; 30% more on a tapped line, whose arms the grid tables do not give), after a rotation of up to 45 mrad for the clock error. A weak fault, or one
next to the suspect CT, is refused. So is every fault at such a CT if the terminals have no `impedance`.

The 5% become 15% for an unverified CT whose reading fits a reversal, because a bus fault may cancel its error bound.

A wrong `impedance`, a transformer tap other than `ratio`, mutual coupling or a VT error beyond these tolerances defeats this
check; the error bound still applies.

Phasors that are estimated from waveforms (Sampled Values, COMTRADE) ripple for a cycle after each change. The records then carry the
recent peak of the current's change in one tick. Four times that peak widens the residual's tolerance and the 7-degree test of slope 2,
so more faults wait for the currents to settle.

### Limits

Two CTs of one bus that fail in the same millisecond can cancel in its sum. The substation notices this under a steady load or in a
through fault, but not always at an inception or a breaker's operation. The ends' currents must then reveal the failure.

wabp refuses these branch faults although no instrument has failed:

- One within about 3% of an end that feeds none or half of it: that end's CT may be open or reversed, and its bus faulted.
- One that is too weak for the voltages to locate, if an end does not feed it.
- Beside an unmetered feeder: a weak or close-in one, and any while the other end is open or its VT has failed. Also any while a pole is open, and one that leaves the other end without current in a faulted phase, as a bolted fault of a radial line does. Meter the feeder.
- With an open end: one that leaves too little voltage across that breaker, such as a weak one, or a bolted one near a dead bus; and any without `impedance`.
- One that the voltages cannot locate, while another fault saturates a CT of its bus.
- One next to an end whose CT saturates together with a second one of its bus, and then reads less than the other end.
- Many that overlap a fault of their bus, or follow it before the CTs have read their loads again.
- Some recloses after a dead time of about a cycle, or without position inputs.
