# Urgency under another fault

**Not kept.** Commit aef3b124 has the change and its tests.

## Problem

About one fault in a thousand missed its deadline on quiet paths of 4.5 to 11.5 ms, with the verdict `not_persistent`. The [distance element](urgent-records.md#a-distance-element-for-each-end) of neither end had seen it.
So the master decided on periodic frames, and the ends began to exchange records only when their commands arrived: the deadline had to cover two paths. If only one end misses a fault, the decision waits for its reply to the other, about 6 ms.

A trace of the element's inputs at five such faults showed two causes:

- **The voltage was already at 0.1 to 0.15 pu.** A bolted fault then changes it by that much, but the reach was 0.38 pu.
- **The fault began 2 ms after the first cycle of a neighbor's.** That one had used up the 12 urgent ticks, the element's output fell for less than its hold, and the onset was under twice the earlier one.

## Options

`bench/packing/storm.toml` with 30 substations, those paths and 1 ms of jitter, simulated. *Held* counts the faults whose evidence reached the master over 3 ms late.

| Seeds 1 to 12, 2,400 faults | Missed | Held | All datagrams |
|---|---|---|---|
| Before | 3 | 39 | |
| An output that returns during the hold restarts the count; and a phase under 0.2 pu has a test of its own | 0 | 33 | +0.5% |
| The same, under 0.4 pu | 0 | 31 | +1.0% |
| That restart, and a reach that shrinks with the voltage | 0 | 24 | +1.2% |

Alone, on seeds 1 to 4 with 2 missed and 15 held, the restart left 1 and 13, and the shrinking reach 0 and 13. A slow exchange between all picked-up ends was not built: by estimate it adds 7% of datagrams.

## The last option on fresh seeds

| | Before | After |
|---|---|---|
| That scenario, seeds 7401 to 7420: missed; held, of 4,000 | 2; 89 | 0; 62 |
| Its p99 from the inception, ms | 28.1 | 27.5 |
| Its datagrams | | +0.8% |
| The noisy model, seeds 7301 to 7312: missed of 4,800 | 420 | 419 |

Of the 3,004 faults that had the same master in both builds, 35 were over 2 ms faster, and 4 slower. The noisy model had gained 12 misses on the tuning seeds, which was mostly chance.

With 120 substations and paths of 2 to 9 ms, no fault was held or missed before either. There the last option adds 0.5% to a master's datagrams, and 0.9% with waveforms. None of 150 pulses tripped.

So it gains only on paths beyond the required 9 ms, and costs traffic on all. It also made two tests with fixed seeds fail, which were not traced: `NewHolder.DecidesBeforeThePeersFirstNotice` and
`ConsecutiveFaults.MastersThatLoseDifferentFramesGiveTheSecondFaultOneWindow`. Reconsider it for a grid with longer paths.
