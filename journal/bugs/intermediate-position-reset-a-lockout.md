# An intermediate position reset the lockout of an open breaker

- **Found by:** an independent tester (a model), on real processes with GOOSE.
- **Symptom:** A tripped breaker's double point stayed at `00`. The lockout reset after 3 s, without an alarm.
- **Cause:** `00` was decoded as a valid closed position. Without a position, the current of any one pole of the first core counted as closed.
- **Fix:** An intermediate position is unknown at once. It raises `bad_measurement` after 2 s for a breaker, which covers a single-pole dead time, and after 15 s for a disconnector. Without a position, either core must show current in all three poles.
- **Rejected:** Counting it as closed during the travel. `lockout_reset_ms` can be shorter than that, and a travelling selector would tie the busbars.
- **Cost:** None measured.
- **Tests:** `GoosePositionTest.IntermediatePositionIsUnknownAndRaisesAnAlarmAfterTheTravel`, `LockoutTest.{CurrentOfAStuckPoleDoesNotEndIt, WithoutAPositionTheSecondCoreEndsItToo}`.
