# The return of the faster of two process buses read as a clock step

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** A substation gets each 9-2LE frame twice, 0.4 ms apart. The faster bus is down for 2.6 s and returns. A line faults 150 ms later.
- **Symptom:** Every stream was invalid for 449 ms, and the fault was refused as `bad_quality`, although no sample was lost.
- **Cause:** The first frame of the returning bus overtook a sample. `StreamClockMonitor` saw a skipped count followed by a lower delay, which is also what a forward step shows.
- **Fix:** A step's skipped counts never arrive. Once all of a skip's samples have, the monitor returns to its state before that skip. Some of them are not enough, since a step can coincide with a loss.
- **Second fix:** The samples in between were still dropped. More than three of them, from a difference of 1 ms with 9-2LE, left the stream invalid for 23 ms. The source now holds them, for a difference of up to 4 ms, and adds them in order once the skip is filled.
- **Rejected:** Accepting a copy at the old delay as the proof. A step as large as the buses' difference gives that too.
- **Cost:** None.
- **Tests:** `ProcessBusLossTest.ReturnOfTheFasterBusInvalidatesNoTick`, `ReturnOfABusThatIsSixSamplesFasterInvalidatesNoTick` and `StreamClockMonitorTest.SkipIsNoStepOnlyIfAllItsSamplesArrive`.

## Limit

- A ring that loses a frame and reconverges onto a path over 0.2 ms shorter gives the counts and arrival times of a forward step. Its streams are invalid for 400 ms, by design.
