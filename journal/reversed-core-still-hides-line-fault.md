# A reversed core still hides a gradual or one-core line fault

- **Found by:** an independent tester (a model), on the real programs.
- **Symptom:** B's feeder is unmetered, and the first core of the unloaded line AB at B has always been reversed. A fault with equal infeeds has no row if it grows over seconds, or if the CT has one core.
- **Cause:** The preferred core's currents are those of a feeder fault, and no bus sum contradicts them. The [check of the other core](reversed-core-hid-line-fault.md) needs a pickup.
  With one core, nothing compares the ends' voltages while the currents balance.
- **Open:** No fix has been tried. The periodic check could consult the other core too; its cost on loaded lines with a failed core has not been measured.
- **Test:** `UnreportedFaultTest.FaultWithEqualInfeedsIsReportedWithAReversedCoreBesideAnUnmeteredFeeder`, an expected failure with passing controls.
