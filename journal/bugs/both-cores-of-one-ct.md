# Two failed cores trip a healthy bus

**Found by** the random campaign (seed 744185) and `failure_sweep --paired`; an independent tester (a model) repeated it on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| One core opens, the other reverses, and a line fault trips the bus | The remaining core stood in for both sets, and nothing supervised it | A mismatch that its reversal removes is refused, and its branch's error bound covers the bus's mismatch |
| The reduced scenario passed, but the whole one still tripped | The open core was still in use | The same test applies while the other core reads nothing (`BothCoresRegression`). The table below predates this |
| The bus trips again at each reclose | The verdict "a CT has failed" ended when the current did | It lasts until that core has balanced the bus under load |
| Beside an unmetered feeder, the second failure trips the line under load | No bus sum shows it | A change of the remaining core without a voltage disturbance is an error |
| One core of each set fails, in two CTs, and a through fault saturates a third | Neither set was balanced at the onset, so the external latch stayed off | Any mixture of cores may set the latch, and the bus is then refused while two CTs disagree |

**Cost.** In `failure_sweep --cases 3000`:

| | Before | After |
|---|---|---|
| `--paired`: healthy trips in 2,143 cases with two failures | 15 | 0 |
| `--paired`: faults tripped in those cases | 92.1% | 86.9% |
| `--single`: faults tripped during a CT failure | 97.6% | 97.2% |

Those are the cases that the fixes were made on. Of 8,685 fresh ones, one still tripped a bus (889166). Two CTs had a reversed core, one in
each set. The lightly loaded CT's error was within the tolerance, so only the other set was unbalanced, and both CTs gave up that set's core: one of them
its healthy one. While several CTs disagree, the bus sum now refutes only a core that would unbalance the balanced set
(`IgnoresTwoCoresThatReverseTogetherUnderLoad`).

**Tests.** `TwoCoreRegression.CombinedErrorsTripNoHealthyZone`, `TwoCoreSecurityTest.IgnoresAFailedCoreInEachSetWhileCtsSaturate` and
`InstrumentErrorTest.SecondCoreOfACtThatFailsUnderLoadTripsNothing`.

## What no rule can tell

Take a CT whose line has no source at its far end, and a fault within metres of that CT. Let core 1 be open.

| | Fault on the bus's side, core 2 right | Fault on the line's side, core 2 open too |
|---|---|---|
| Both cores | 0 | 0 |
| Every other CT and VT | Equal, because the two points are electrically the same | |

Core 2 shows nothing earlier if it opens at the inception, or while the line has no load. A rule is a function of these samples, so it
treats both columns alike. The left one is a fault with a single failed core, which must trip; the right one then trips a healthy bus. Beside
an unmetered feeder, a reversed last core likewise turns a feeder fault that only the line feeds into a fault on the line, just beyond the CT,
to which the feeder contributes as much. Two cores that fail alike in the same instant equal a fault with no failure at all.
