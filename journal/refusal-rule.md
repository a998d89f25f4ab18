# When a master refuses

final-refusals.md describes what later replaced the locks below.

## Problem

Every detectable fault needs a decision or a refusal, but one fault gives over a hundred healthy lines a forward end, and
every tick is incomplete until its slowest record arrives.

## Design

A disturbed end with missing evidence opens a candidate, and any later complete tick that shows no fault cancels it. With
0.1% loss, storms of 20 faults a second gave no refusal in 400 faults; with 30% loss the two masters gave 2.

- A healthy tick with an open breaker or undervoltage cancels nothing after 20 ms: primary relays may have cleared a real fault.
- A dead substation's bus has no terminal that can point at it. A refusal that names a substation therefore also refuses
  its unobserved zones. With a tenth of the substations dead, none of 1,404 faults went unreported (253 refused).
- The cost is volume: that run logged about 450 refusals a second at each master, one for each zone of the 12 dead
  substations every 90 to 130 ms. Each names its substation, so that reports can group them.

## Failures that the campaign found

At first a reverse end answered for a missing one. Faults with one degraded end then went unreported, because a faulted
line's end can read reverse. Refusing on any disturbed end raised the volume above to about 610 a second.

At first a refusal only blocked windows that started before it. A fault beside a reversed CT was refused, later
showed a healthy checkpoint while it still lasted, and tripped under a new window 110 ms after the refusal. Locking the
zone for 500 ms after every refusal would also block new faults just after a link heals. The lock is therefore
provisional: the first usable evidence after the refusal releases it if it is healthy, and confirms it otherwise.
A zone under undervoltage does not count as healthy, and a restarted master starts with every zone locked in this way.

## Trips after a refusal

In 2,706 mixed campaign runs, 9 tripped a fault after its refusal. A failing seed often stops failing after an unrelated
change, so each cause got a generator of short scenarios: 24 runs of 8 cases on 10 to 16 substations. The shortest
failures are in `tests/simulation/regressions/`.

**A forward clock step** closed the standby's open windows at once: 6 of 24 runs failed. A master with a bad clock now
waits a window length from the step: 0 of 24.

**A line fault beside a bus fault** gets a window that starts when the bus clears. A master that lacked frames refused it,
and the other tripped it. If the bus never cleared, nobody reported it. Of 384 faults, half of them on buses:

| Step | Runs with P2, with cuts | Refused, without cuts |
|---|---|---|
| Before | 4 | 64 |
| A line whose differential operates on a faulted bus is a candidate; no decision from 55 ms after that | 1 | not measured |
| Such a refusal's lock is final, and the window starts without waiting for a change of current | 0 | 131 |
| 65 ms, since a detectable fault operates within half a cycle (kept) | 0 | 113 |

Safety thus costs about a quarter of these line faults, which local relays clear. Two options were rejected on paper.
Sharing refusals fails when the standby is cut off, which is when it refuses, and lets its outage block the holder.
Delaying every refusal by 500 ms would be final under any loss, but would delay each report and lose more in a crash.

**The provisional lock** was released by a first usable tick that tripped, although its healthy checkpoint could be one
under undervoltage. Removing that release would stop a holder that is cut from one end from tripping on forwarded evidence,
so only the peer's decision releases it now. A master that had received none of a zone's records had no lock at all, and
now sets one. These two changes have unit tests, and were not measured separately.

**Two more defects** appeared in 5,620 runs. A refusal did not extend a confirmed lock, which then expired during the
fault. And a healthy tick cancelled the candidate of a restrained fault that ended without an open breaker. Such a candidate
is now kept once 40 ms have passed since the differential operated. Healthy lines with a saturated CT are refused more often:
the `complications` workload logs 919 refusals instead of 675, and trips 1 fault fewer of 2,218.

**A fault under its pickup** (0.03 to 0.19 pu in three traced runs) was refused by a standby without frames, and tripped by
the holder when its current appeared. The rule must treat that as a fault that begins then, so the checker changed.
