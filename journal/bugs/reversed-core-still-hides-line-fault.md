# A reversed core still hides a gradual or one-core line fault

- **Found by:** an independent tester (a model), on the real programs.
- **Symptom:** B's feeder is unmetered, and the first core of the unloaded line AB at B has always been reversed. A fault with equal infeeds has no row if it grows over seconds, or if the CT has one core.
- **Cause:** The preferred core's currents are those of a feeder fault, and no bus sum contradicts them. The [check of the other core](reversed-core-hid-line-fault.md) needs a pickup.
  With one core, nothing compares the ends' voltages while the currents balance.
- **Fix:** The [reporter of last resort](../reporter-of-last-resort.md) sums either core without a pickup, and compares the voltages of a one-core line.
- **Test:** `UnreportedFaultTest.FaultWithEqualInfeedsIsReportedWithAReversedCoreBesideAnUnmeteredFeeder`.
