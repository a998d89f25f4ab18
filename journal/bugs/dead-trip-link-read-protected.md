# A failed trip link showed only at the next GOOSE repetition

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** The trip output has its own interface, and `max_interval_ms = 5000`. Its carrier fails just after a repetition.
- **Symptom:** The area read `protected` for 4.9 s, and for 0.72 s with the default of 1,000. After the repair, the zones read unprotected for up to another interval.
- **Cause:** `GooseTripDriver` learned the state of the link only by sending.
- **Fix:** It queries the carrier every 200 ms, and repeats its message at once if that contradicts the result of the last send.
- **Cost:** Five `ioctl` calls a second.
- **Test:** `GooseTripTest.LinkFailureAndRepairShowBetweenRepetitions`.
