# An opening behind an unknown position had a false time

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A breaker that opened after 53 ms, while its position was invalid for 0.5 s, read 513 ms. With a reclosure in that time it had no rows. Neither had a warning.
- **Cause:** The recorder skipped the ticks without a position, and logged nothing about them.
- **Fix:** It logs `position_unknown` once for each recording in which the position has been unknown for over 40 ms, and with each change that follows such a time. The report warns, and that change's row is `position_restored`.
- **Rejected:** Entries for the start and end of each interval. The start may be days before the event, and a flapping input would fill the log. A `breaker_opened` row without `since_command_ms`, which was tried: its time is still false, and the tester's reader failed on the empty field.
- **Limit:** A measurement does not tell an intermediate position from an invalid one, so 40 ms count as the breaker's travel. An opening can be dated that much late without a warning.
- **Cost:** None measured.
- **Tests:** `EventReport.OpeningWhileThePositionIsUnknownHasNoOpeningTime`, `UnknownPositionHasAWarningUnlessItIsTheTravel`.
