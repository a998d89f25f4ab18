# The promise checker and its record

## Problem

The product's own logs cannot be the evidence for its promises: a master that counts its deadline from the wrong frame, or
two masters that both believe that they hold authority, write consistent logs. The checker needs an observer outside the
nodes. The link emulator sees every datagram, but one streaming area sends about 300,000 a second, and the observer runs on
the thread whose lateness is added to every measured latency.

## What is recorded

| Option | Size for one area | Result |
|---|---|---|
| Capture every datagram | Computed: 60 MB/s, or 216 GB an hour | Not built |
| Keep the frames after each change of direction | Estimated: 24,000 frames a second, because one fault picks up half an area | Not built |
| Remember the last 128 ticks of each path, and keep them when a command or an acknowledgement names a window; merge bids and grants into intervals | Measured: 1.7 MB with all logs, for 240 faults in 12 s on 120 substations (4.0 MB before gzip) | Chosen |

The acknowledgement is what makes this work across emulator shards and machines: it leaves the same substation as the
frames, so the recorder that holds the frames also learns that they matter. Recording a frame of five terminals takes 180 to
188 ns of thread CPU time (three runs of 2.4 million datagrams on 240 paths, in a throwaway loop).

The injected path conditions are not logged by the network model. They are taken from the datagrams that met them, so the
emulator and the simulator have nothing to keep consistent with the checker. The price is that the conditions between two
datagrams are unknown; the checker assumes the worse of the two.

A `LogEntry` takes about 4 KB in memory because of its inline capacity, so the record keeps logs encoded.
`wabp check` on a simulated run of 1,200 faults on 360 substations took 0.36 s of user CPU time and 41 MB.

## Matching decisions to faults

A decision is matched by its zone and the tick of its evidence, not by its window's start. In a storm a terminal can
already be picked up by another fault, and the window then starts before the fault does.

## Wrong verdicts

All 44 scripted records were judged as expected on the first run. Random campaigns and real runs then found what the scripts had not:

| Seen | Cause | Change |
|---|---|---|
| False P4, 1 of 120 mixed runs: an unreported reclose | The fault period had no duration | A period under the 3 ms pickup time is undetectable |
| False P4: an unreported breaker-failure stage | It was demanded after a refused reclose, in which wabp had not tripped the breaker | It is due only after a recorded trip of the stuck breaker in the same period |
| False P3, 6 times in one real run at a load average above 90: decisions sent and never logged | A restarted master had not synced them when it was killed 1.0 to 1.3 s later. P3 covers logged decisions only. | A note on real disks if the node was killed later; still a violation in virtual time, or if it ran to the end |
| P3 in 5 of 120 mixed runs: a confirmation of entries that were not on the disk | The run that was traced had restarted on a corrupt disk, and repeated its old confirmation before it found the damage | First a 1 s allowance in the checker. That was the wrong side to change: the master now confirms nothing until it has verified its log, and the allowance is gone. |
| Missed strict P4: every late fault of the holder-crash campaign was excused | Any master within 1 s of its restart counted as unable, and the campaign kills one every 650 ms | A master that sent the decision counts as recovered |
| Late faults with the standby 6 ms slower looked avoidable | `path_delay_ms` was the dead holder's, although only the standby reached the breaker | It is the path of the master whose copy arrived first |

The same campaigns produced true P2 and P6 violations and avoidable late faults. Telling those from false ones needed a zone's
whole history in true time, which became `wabp check --trace`.

## Exemptions that were too wide

Each exemption had been added to remove a false finding, and none had a test of its other boundary. An independent review
scripted five wrong answers that all passed. `tests/checker/exemption_test.cpp` now tests these boundaries.

| Exemption | What it hid | Now |
|---|---|---|
| A decision matched any fault within the zone's clock error | After a 2 s step, any healthy trip within 2 s of a fault | A clock of the zone must have shown the evidence tick during the fault |
| A refusal bound only if its window began after the fault reached the pickup | A refusal whose window began 1 ms early | It binds from 32 ms before inception, masked or not |
| A decision in neither final log | Two disk losses 3.9 s apart | Excused only if no merge was possible in between |
| `partly_blocked` was a rejection | Every promise, for breakers that did open | An execution |
| Any drift excused P6 | The removal of clock supervision | Only until the substation can observe it |
| Any miss cause excused a silent breaker-failure stage | A timer that was dropped when another fault took the current | Only an open breaker, an open CT or a killed substation |
| Any failed instrument of the substation excused a miss | Lines refused behind a blown VT fuse: 4 of 80 scenarios of 8 faults | A CT of the same bus section; a VT only for a bus |
| The run's worst stall was the tolerance of every deadline | The whole check, after one stall of 1.2 s | Only stalls at that delivery |

The second row was expected to change little: it added no failure in 74 runs. In about 1,700 runs on areas of 7 to 16
substations it found 7 trips after a refusal; in the two that were traced, a cut had opened the refused window 11 and 24 ms
before the fault. After the change to the product ([final-refusals.md](final-refusals.md)), over 4,000 such runs had none.

Six verdicts were wrong in the other direction. Each change was reviewed independently.

| False finding | Cause |
|---|---|
| P2 | A refusal logged 464 ms before inception, by a substation whose clock had stepped, had a window start inside the fault. |
| Unreported fault | The grid simulator's lookahead placed it on a line that had been tripped 14 ms earlier. |
| Breaker-failure stage refused | The stage was not due, and another zone's refusal named its substation. |
| Breaker-failure stage unreported | The stuck breaker was already open. |
| Breaker-failure stage unreported | It was demanded after a reclose, when the grid simulator had already freed the breaker. |
| Avoidable refusal | Each master was cut from a different end. Masters forward decisions, not frames, and P4 assumes one that reaches both ends. |

## What it cannot see

The checker does not link the fault rule, so it cannot tell that an earlier tick would already have been sufficient. It checks
a deadline against the delivery of the tick that the master names, and always reports the latency from inception, which no
master can influence. Between machines it cannot check that delivery either, because the real network's delay is not recorded.
