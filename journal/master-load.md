# A master's load

[Sparse frames](sparse-frames.md) later replaced the last level of thinning, and took up the open cases below.

## Problem

With record blocks, a storm of 400 faults in 20 s on 120 substations caused 13 to 46 needless handovers, and both masters fell 9 to 18 ms
behind at the same faults ([record-blocks.md](record-blocks.md#on-real-processes)). On a cluster's slower cores a master never caught up, and
missed 96% of the faults. The simulator charged a master nothing for a record, and the ingest benchmark had evenly spaced synthetic frames and no queue, so neither showed it.

A profile of two real masters, in intervals of 10 ms, on a loaded machine:

| % of a core | Decoding | Rule | Engine and its store | Block store | MAC | Kernel | Other | All |
|---|---|---|---|---|---|---|---|---|
| Mean | 23 | 9 | 8 | 3 | 1 | 14 | 10 | 67 |
| Busiest 3% of the intervals | 40 | 16 | 13 | 4 | 1 | 13 | 13 | 100 |

So the guess, decoding, was the largest part but under half. The peaks came from each fault's onset, at which every line end sent its backlog at once,
just as the deciding frames arrived. All of it shared one queue with the grants, and an iteration took 32 datagrams however long they were.

## Instruments

- `ingest_benchmark SCENARIO` records what one master receives in a simulation and replays it into a new master, whose clock advances by the
  time that its code takes. It gave the old code a mean load of 45%, and a backlog of 100 ms on a core half as fast. A real master takes about 1.8 times
  its figure: the kernel's share is larger, and the testbed evicts the caches. Its timings varied by a factor of two with the machine's other load.
- `wabp simulate --master-slowdown F` charges 0.3 us a block, 0.05 us a decoded and 0.17 us an evaluated record, 1 us a receive and 5 us a send, all times F.
  It is deterministic and the checker judges it, so every scheduling choice below was made with it. `SlowMaster` in the tests runs a storm at F = 5.

## The floor

606,000 records a second arrive in about 23,000 datagrams, and a master sends about 11,000, 41% of them bids. On an idle machine a receive takes 1.9 us and
a send 8, which is 14% of a core. A line's record needs about six Rice codes and three sums, or an estimated 30 ns: 2% more. The real master takes about 50%.

## What did not work

| Idea | Result |
|---|---|
| Decode a block only when a decision needs it | In a storm every line is evaluated at every tick: 73% of the line records are disturbed, and a partial evaluation keeps the zone active for a second. Not built |
| Drop duplicates before decoding | They are 0.4% of the records. Not built |
| Huge pages | No change in the replay. On 360 real substations the stores' share fell by 3% of a core, and the outcomes went both ways |
| End a batch after 100 or 300 us | With 100 us, 18 of 80 on time at F = 6 instead of 75, because timers and deferred frames then took the socket's share. With 300 us, no difference in 960 faults |
| 32 records an iteration instead of 128 | Last frame to command, p50: 62 against 55 us in one pair, 49 against 51 in another |
| Also flush the far ends' deferred frames for an urgent one | No gain over marking the branch as urgent |

The first prefetching changed nothing, because g++ had removed every call of a function that only prefetches. Repaired, it cut the engine's and the tracker's
samples by about 40%, and the whole by about 15%.

## Priorities

Frames now have an urgent flag. An iteration decodes 128 records, and defers other frames for up to 16 ms; those of one substation keep their order, because a
master takes a reordered block for a gap. Only the records wait: authority sees each datagram in the order of arrival. With a cost per record alone, 80 faults:

| ns a record | 700 | 850 | 950 | 1,050 | 1,150 |
|---|---|---|---|---|---|
| One queue: on time; handovers; largest latency above the path, ms | 80; 0; 1.0 | 80; 1; 1.8 | 80; 13; 6.4 | 68; 18 | 4; 2 |
| Priorities | 80; 0; 0.4 | 80; 0; 0.4 | 80; 0; 0.4 | 80; 0; 0.5 | 33; 9 |

On real processes and still with the slow codec, that gave 1 / 0 / 1 handovers. It removes the peaks, but not a mean load above 100%.

## Thinning

Dropping whole frames would leave a line's ends without a common tick, and so refuse healthy lines. A master that is behind instead evaluates only ticks that are
the same for all substations, as an idle area does, and decodes no block without such a tick. The rule already tolerates that as loss. Each row adds to the one above,
except where it says otherwise; the last three have the sender that makes only faulted branches urgent.

| On time | 120 substations, of 80 | 360 substations and 200 faults a second, of 400 |
|---|---|---|
| Priorities alone | F = 4: 12 | |
| Every 2nd, 4th or 8th tick, then the idle ticks; the socket first | F = 4: 80. F = 5: 318 of 320. F = 8: 6 | F = 1.3: 399 |
| Every tick of a branch that has an urgent end or is unhealthy | With weak faults at F = 4.5, 113 of 113 instead of 111 | F = 1.3: 400. F = 2: 26 |
| Copies of commands back off | | F = 2: 54 |
| The new sender; a tripped branch is urgent only until its deadline | F = 8: 45 | F = 2.3: 46 |
| The oldest waiting frame sets the stride, not each frame's own wait | 53 | 71 |
| 20 ticks a second once frames wait for 14 ms | 73. F = 10: 51 | 372 |
| The copies also back off while frames are deferred | 77 | 385. F = 2.6: 255 |

The last level gains most because a block of 16 ticks nearly always holds an idle tick, so the level before it still decoded everything. Its gaps of 50 ms are just within the 55
that a run of frames allows. A frame without an evaluated record does not extend that run, so one further loss gives a gap in the history.

A late decision used to be repeated every millisecond until its window closed, with relays and forwarded evidence: about 600 sends, which kept a saturated master saturated.

### The deadline

The random campaigns found that skipping restarts the deadline. A master skipped a record, got it again in a copy or from its peer, and counted from then, up to 5 ms
late. It now notes the arrival of skipped records, and counts from the earliest tick that may have sufficed. Under reordering, a later tick can be complete first; that gave 21 violations of
20 to 100 us at F = 2, and is counted too. Two cases remain. A skipped tick that would have tripped is forgotten once a later one is evaluated without a trip. And at a backlog of 90 ms, where frames
are dropped, the checker still finds about 5 deadlines in 400 that are 0.1 ms late; I suspect a dropped first copy, and did not trace it.

## Removed

| Three runs each | With | Without |
|---|---|---|
| Cache warmer: last frame to command, p50, us | 67 / 66 / 67 | 60 / 67 / 59 |
| Receive ring: on time of 1,000, 360 substations | 11 / 16 / 12 | 7 / 8 / 11 |

The ring once doubled the rate, when a storm had a datagram for every frame. The receive is now 7 to 17% of a core.

## Results

The build was 9d67bffc with the sender that makes only faulted branches urgent, and its rounding, merged before they reached the main branch. [The benchmarks](benchmark-runs.md#storms-since-060)
have its figures. The regression is gone, but the master still takes 7 to 16 us longer than in 0.6.0 at the median. Waveforms run only in the simulator:
80 of 80 on time at F = 1.8, and 79 at F = 3.6.

The stage table first showed 0.23 to 0.31 ms in the substation. Part of that was the table's own error: it took the command that was executed last, which since the interlock is often not the one
that was verified last. Another 0.07 ms was the wait behind nine other substations on a core, so `wabp run` now uses its idle cores for them.

The slowest 1% of the faults are 0.6 to 0.7 ms above the path, of which a master's slowest 1% explain 0.2. I did not trace the rest.

Slowed campaigns (76 runs, with the records 25 or 40 times as costly) violated no promise but P4. Two faults with a trip delay read as unreported, because the refusal that covered
them had begun at a gap over a window length earlier.

## What stands in the way

**A mean of 0.2 ms.** The modelled jitter, the emulator and the substation add up to 0.22 ms without any master.

**360 substations with 200 faults a second.** The master's one thread is full. Before the last level of thinning, its samples were:

| Decoding | Receive | Send | Engine | Window tracker | All else, none over 3% |
|---|---|---|---|---|---|
| 20% | 15% | 14% | 8% | 5% | 38% |

Once the socket is 3 ms behind, both masters stop bidding, and most misses are then commands that never left. The simulator has 96% on time at F = 2.3 and 64% at 2.6, and the real runs 15 to 42%, so a real core is
about F = 2.7 at this size, where its stores exceed the cache. No single function is left to fix. A second thread that receives, authenticates and decodes would free about 40% of the decision thread, and is the
next step. The testbed is near its own limit too: 360 substations wait 0.6 ms for their cores at 20 faults a second.
