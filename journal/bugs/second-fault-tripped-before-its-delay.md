# A fault that followed another tripped before its delay

**Found by** an independent tester (a model).

**Symptom.** Phases B and C flashed over 16 ms into a single-pole dead time, and tripped after 30 ms instead of 100. A reclose after a dead time under 150 ms did the same.

**Cause.** The rule kept the first fault's window unless three healthy checkpoints followed it, and the timer continued across any pause of 40 ms. Neither compared the phases.

**Fix.** An interrupted fault's checkpoints no longer date the window, and each phase has its own timer.

**Cost.** See [episodes](../fault-episodes.md).

**Tests.** `ConsecutiveFaults.FaultInASinglePoleDeadTimeHasItsOwnDelayAndRow`, `.RecloseAfterAnyDeadTimeHasItsOwnDelayAndRow`, `.MastersThatLoseDifferentFramesGiveTheSecondFaultOneWindow`, `ShortDeadTime.*`.
