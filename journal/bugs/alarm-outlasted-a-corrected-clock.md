# An alarm outlasted a corrected clock

**Found by:** an independent tester (a model).

**Symptom:** After a clock was an hour ahead for 1 s, `datagrams_rejected` stayed for an hour.

**Cause:** The alarm's cause was dated by the wrong clock. `invalid_command`, `config_mismatch` and `duplicate_node` had the same mistake.

**Fix:** Those times follow each step, or are monotonic.

**Test:** `AreaAlarms.ARejectionUnderAClockThatWasAheadIsHeldForTheUsualTime`.
