# False verdicts that the testbed caused

All runs were on a 32-core VM with a load average of about 30.

## Delayed trip signals

A run on [593 machines](many-machines.md) had 39 violations, each matching a trip signal that reached the grid simulator
54 to 424 ms late. The substations saw breakers that did not open, and correctly started the breaker-failure stage.

Only the last option was built.

| Option | Why not |
|---|---|
| Count the delay as a stall | The checker widens its tolerances by the longest stall, for every check |
| Exit with 3 whenever a run is invalid | It hides unrelated violations |
| Join the logged executions with the breaker operations | A substation that drives its breaker late would read as the testbed's delay |
| Subtract the injected clock error from the substation's timestamp | The feed announces a clock step up to 15 ms after it happens |
| **The simulated breaker driver timestamps each signal with the true clock** | Chosen. Only a stage 2 of that breaker, between the timer's expiry and the opening, is put down to the delay |

To reproduce it on one machine, the distributor of a 30-substation storm was stopped six times for 170 ms. Version 0.2.0
exited with 1 and two violations of P1. The new build exited with 3, and listed 6 late signals and their 6 stages.

## Floods

The audit's `floods` scenario asks for 200,000 copies a second, each of which was one `sendmsg`. Under a packet capture the
emulator lost 3 to 11% of its datagrams in four recordings; without one it lost none, at a p99 lateness of 8.0 ms. The copies
of each 0.5 ms now leave in one call with `UDP_SEGMENT`, and the kernel splits them at the receiver. Under the capture it
then lost none, at a p99 of 0.77 ms. Each figure is one run. The cost is up to 0.5 ms more delay for a copy.

## A restart that had not happened yet

`full_area` gave a false P3, "sent the decision and never logged it". The coordinator recorded a restart with power loss at
5,400.2 ms, and the master still sent at 5,403.7 ms, before its host killed it. A restart of a running node has no outage, so
the checker attributed anything after the event to the new process. It also took the send time from whichever record
came first, which can be a relayed copy. It now takes the earliest, and the time at which the host archived the log.

## An old state passed as a valid measurement

Polling the feed less often made two of its tests fail for a tenth of their start times. After a restart of the stream, a delayed
batch from before it set the horizon while the replay was incomplete, so the source used an old state for up to 25 ticks. It needs
reordering between a distributor and a substation. The first guess, two updates for one tick, was wrong. Such a horizon is now
ignored, and both tests pass for 100 of 100 start times.
