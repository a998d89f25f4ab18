# A trip of a closed window postponed a refusal

- **Found by:** `failure_sweep --fourier --dc-offset --coincident`, case 9601971.
- **Symptom:** The third of three overlapping faults had no row by the end of the case, 144 ms after its inception.
- **Cause:** The rule tripped 63 ms into the fault, for a window that had closed. That undecided trip discarded the pending candidate and opened one at its own tick, which was due 90 ms later. So the row was late and misdated, not lost.
- **Fix:** Only the trip of an open window replaces a candidate.
- **Tests:** `TwoCoreSecurityTest.ReportsALineFaultThatBeginsDuringABoltedFaultOfItsBus`.
