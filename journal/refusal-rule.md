# When a master refuses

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

One case is open. Of a line fault beside a bus fault, the standby refused and the holder did not, and the holder tripped the
fault 60 ms later. The masters would have to share their locks.
