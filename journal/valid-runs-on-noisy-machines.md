# Valid runs on noisy machines

## Problem

The testbed's handling of real failures had been tried only in network namespaces, where a host is either healthy or cut off. Rented machines are neither: they run at half speed, stall for 10 to 400 ms, and their tunnel delays datagrams instead of losing them.
Four of seven runs on one set of 32 machines were invalid, and so was each of the first runs of the whole grid ([figures](where-the-time-goes.md)). Each flag was traced.

| Flag | Cause | Change |
|---|---|---|
| Invalid: "the testbed delayed 22 trip signals by up to 129 ms" | The signal crosses the real network twice on its way to the simulator. Its breaker then opens late, and the breaker-failure stage is right. Among tens of thousands of signals some always are that late | Between machines it is a note. The stage must still start after the timer and before the opening |
| Invalid, and the run ended: "fell over 200 ms behind" | One slow distributor of 16 | A lag is an outage of that area, and only 2 s make the run invalid. The solver is [three times as fast](grid-solver.md#three-sequences-at-once) |
| 156 gaps "although a node could cover" | A heartbeat that had queued for hundreds of milliseconds ended the outage, while the feed behind it was still late | The age of a heartbeat counts from its sending |
| 15 more gaps of 2 to 100 ms | Probably a lag and a network delay that were each under their thresholds of 200 ms. The feed has 245 ms for both | The thresholds are 100 and 140 ms |
| 2 of P1: "no master had the frame" | By the code, a substation that stalls between reading its clock and sending a frame's copy looks like one whose clock has stepped back, and the recorder replaced the first delivery with the copy's. Both substations had stalled for 80 ms | A negative offset counts only once the stated times have gone back |
| 1 of P6 on 500 machines: a breaker-failure stage "but that breaker had not failed" | An outage of 367 ms held back a substation's trip signals. This breaker's two were sent at 59,035 and 59,151 ms and received at 59,161 and 59,166, so it conducted until 59,216, and the stage at 59,156 was right. The checker required every signal to be late, and the second was not | Only the first signal that the breaker received counts |
| 158 refusals of healthy zones | In the case that I traced, both masters were up to 500 ms behind | None here: that is the product's overload |

Wrong guess: that those refusals were superseded ones, which the checker excuses only beside a recorded stall, and that the real network's queues explained them. Excusing every superseded refusal between machines removed none of them, so that exemption was not kept.

Two smaller changes: an area's witnesses had shared one host whenever there were fewer such hosts than witnesses, and the probe is now also weighted by the faulted lines.

## What this costs

Every outage excuses the promises that an injected cut would, so a noisy run judges P4 for less of its time. P1 to P3 and P5 to P7 are judged throughout, and every miss counts.
