# A reload lost slowly repeated inputs, and parts of recordings

- **Found by:** an independent tester (a model), on real processes.
- **Symptoms:** With publishers that repeat every 10 s, a bolted fault of a double busbar just after a reload tripped nothing, and a breaker-failure stage took 306 ms instead of 120. A reload that waited for a fault ended its COMTRADE record at 308 ms instead of 540.
- **Causes:** The new process waited 5 s for its GOOSE inputs, and the snapshot had none. The old process did not wait for its recordings.
- **The same mistake elsewhere:** A trip input that rose in the first ticks of the new process had no edge, and a fault in its first 100 ms had no lead time in its record.
- **Fix:** The snapshot has the value and expiry of each valid input, which hold until its next message. The new process gets them before its [warm-up](../reload-warm-up.md), whose measurements include the trip inputs, and also fill the recorder. The old process completes its recordings first, unless its source is silent.
- **Rejected:** Waiting for every publisher. IEC 61850-8-1 lets one be silent for a minute, so each reload beside a dead one would take that long.
- **Limits:** An input whose subscription the reload adds or changes is unknown until its next repetition. So is every input after a reload from 0.7.0, whose snapshot has another version.
- **Cost:** A reload after a fault waits until 0.54 s after its start.
- **Tests:** `GoosePositionTest.ReplacementHasEachValidInputUntilItsExpiryOrItsNextMessage`, `FailureInitiation.EdgeInTheFirstTickOfAReplacementStartsTheTimer`, `Recording.ReplacementJustBeforeOrAfterAFaultLosesNoSample`.
