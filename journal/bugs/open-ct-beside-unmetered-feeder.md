# A line fault behind an open one-core CT had no row beside an unmetered feeder

- **Found by:** an independent tester (a model), on the real programs.
- **Symptom:** B's feeder is unmetered, and one phase of line BC's only core at B reads 0. A bolted fault of BC that only B fed had no row: a reclose, or the first fault of a radial line with 10 MW.
- **Cause:** The missing current is attributed to the feeder, so neither B nor BC is unbalanced. The line's load had shown the failure earlier, but nothing retained that.
- **Fix:** `OpenCtTracker` marks a closed one-core end that reads no current in a phase for 200 ms, while the other ends read over 0.025 pu plus the charging bounds.
  Until that phase reads a current, each loss of voltage at that end refuses the line, unless a bus sum verifies the CT.
- **Test:** `UnreportedFaultTest.LineFaultThroughAnOpenCtIsReportedBesideAnUnmeteredFeeder`.
- **Cost:** While the CT is open, other faults near its bus refuse the line too.
- **Superseded:** This left out a line that no load had tested, and a fault that leaves over 0.7 pu. Their readings were thought to equal a feeder fault's, but the far end's voltage differs.
  The [reporter of last resort](../reporter-of-last-resort.md) compares the ends' voltages, and replaces `OpenCtTracker`.
