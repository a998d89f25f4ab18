# A fault that picks no terminal up is never reported

**Found by** an independent tester (a model), in three forms: a ground fault that grows to 1.5 pu in 2 to 6 s; 0.5 pu on a loaded 500 kV line;
and 1.4 pu on a line with declared reactors. None had a trip, a refusal or an alarm.

**Cause.** A master evaluated a branch only while a terminal was picked up, and a refusal took its window from that pickup. A terminal compares its
current with that of 96 ms ago, so it sees neither slow growth nor a share under 3% of its load. In the third form, the uncertainty of the
reactors' current raised the threshold for reports as well as that for trips.

**Fix.** The engine passes each branch's newest records to its tracker every 16 ms. A differential current that no trip or refusal has
reported is refused, once, unless a rotation explains it. Reactors and charging draw no active current, so the part in phase with the voltage
needs to exceed only a quarter of their uncertainty. That quarter allows for the coupling of an open pole and for 10 degrees of angle error.

| Option | Why not |
|---|---|
| Trip the gradual fault | A window starts at the first change after a healthy checkpoint. There is none, so the two masters could name different windows |
| Pick terminals up against an older reference | Every load change would then stream frames |
| Refuse in consecutive windows | A wrong CT ratio would write 11 rows a second for ever |

**Cost.** A fault that was refused while weak is left to local relays when it flashes over, since no trip may follow a refusal.

**Test.** `WeakFaultTest`, with either core count. A bus already reported a gradual fault, and the test holds that too.

**Superseded** by the [reporter of last resort](../reporter-of-last-resort.md), whose refusals are not final.
