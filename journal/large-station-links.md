# Large stations on the required link

All figures are simulated, on access links of 10 and 155 Mbit/s unless they say otherwise, and include IP and UDP headers. A *healthy refusal* is a refused row of a zone without a fault.

## Problem

A trace of every datagram, summed by sender, class and message, gave these rates in Mbit/s.

| | A bus of 63 lines, one fault | A mixed station of 28 terminals, in a storm |
|---|---|---|
| In: the far ends' records, `critical`, before any of them knows of a differential | 30 to 42, for 8 ms | 5 to 10 |
| Out: periodic frames to both masters, `bulk` | 12.5 | 5 |
| Out: sparse frames, `urgent` | 4.4, in one burst of 7 ms, and again for each request | 1 to 2, and again for each request |
| Out: urgent frames | 11 to 14, for 9 parallel circuits | 5 to 11 |
| Out: records to far ends, and their relayed copies | 6 and 1 | 8 and 5 |

So there were two causes. A fault near a large bus makes every far end send to it in the command's class, and the command waited behind them: these were the misses. And the two highest classes
together exceeded the link for longer than its queue of 20 ms, which dropped the sparse frames too: these were the healthy refusals. The first guess had been the periodic frames, but they only lose what the sparse frames replace.

## Arithmetic

One record takes about 72 bytes with its headers and tag. The 60 idle ticks a second, which show a zone healthy, then take 64 × 72 × 8 × 60 × 2 masters = 4.4 Mbit/s. One faulted end with two CTs needs about 4 more.
Every tick of 64 terminals cannot fit at 12.5, and need not. With 128 terminals the idle ticks alone take 8.8, so no priority helps. The required rate is therefore 10 Mbit/s for each 64 terminals, and the planner names a station that needs more.

## Design

| Option | Verdict |
|---|---|
| Require a faster link | It would fix nothing for a deployed one |
| A setting for the link's rate, and drop what exceeds it | One more value to get wrong, and the default would cost latency and records on fast links |
| Rank the urgent ends by their distance elements | Parallel circuits read the same for a fault near the far bus. Not built |
| **Model the required link's queue, and lower the class of what it cannot carry** | A faster link still delivers everything at once, and the router decides |

`Uplink` keeps two backlogs: of the prioritized datagrams at 85% of the rate, and of all.

- A line end's records before a differential or command are `routine`. After that, every third block is always `critical`, and holds four ticks.
- Other far-end records and urgent frames keep their class while the prioritized backlog is under 2 ms, and relayed copies under 1 ms. Otherwise they are `bulk`. The next urgent frame with room repeats those ticks.
- With over 12 urgent terminals, as in a bus fault, only the newest tick has priority. For 64 it takes 7.4 ms.
- Once the link has been busy for 12 ms, every idle tick since it was last empty gets sparse frames, one datagram at every third tick. This replaces a threshold of 2,500 urgent bytes in a period.

Each row leaves out one part. The hubs have 7 and 21 neighbors, and 16 faults each; the storm has 50 faults in 14 mixed stations.

| On time; healthy refusals | 7 neighbors | 21 neighbors | Storm |
|---|---|---|---|
| All parts | 16; 0 | 16; 0 | 50; 0 |
| Early far-end records stay `critical` | 16; 0 | 6; 15 | 50; 0 |
| No limit on the prioritized backlog | 16; 63 | 16; 123 | 50; 0 |
| No sparse frames for a busy link | 16; 98 | | 50; 1 |

A limit of 1 or 4 ms instead of 2 changed no outcome. The other thresholds were not varied.

## Results

`bench/packing/large_stations.py`, with seeds from 500, which were not used for tuning. `hub` has 7, 12, 21 or 63 neighbors, and every fifth fault is on the bus. The times are from inception, of the faults on time.

| | Release | On time | Healthy refusals | p50 / p99, ms | Into a master, Mbit/s |
|---|---|---|---|---|---|
| `hub`, 200 faults | 0.7.0 | 102 | 16,029 | 39.5 / 59.3 | 23.9 |
| | Now | 200 | 0 | 16.9 / 29.2 | 23.6 |
| `storm`, 300 faults | 0.7.0 | 300 | 94 | 14.5 / 30.8 | 78.3 |
| | Now | 300 | 0 | 14.5 / 18.7 | 80.0 |
| `hub --unlimited` | 0.7.0 | 200 | 0 | 12.6 / 15.6 | 26.9 |
| | Now | 200 | 0 | 12.7 / 15.7 | 31.7 |
| `storm --unlimited` | 0.7.0 | 300 | 0 | 13.7 / 17.9 | 78.7 |
| | Now | 300 | 0 | 13.7 / 18.0 | 81.6 |

On seeds 1000 to 1039, `hub` had 1,000 of 1,000 faults on time and no healthy refusal, after 16.6 / 29.3 ms. On seeds 1000 to 1011, `storm` had 1,200 of 1,200 and none, after 14.3 / 20.1 ms.
Both ran on the change "Protect large stations on the required link and through a reload", before it was merged with the changes to clocks.

**The cost** is on fast links, which deliver both the periodic and the sparse frames: 4% more into a master in a storm, and 18% from the hub's small area.

## What stands in the way

- On 10 Mbit/s, a master has only 60 ticks a second of most terminals of a station with over about 40, so its traces are coarse there. The substation's own recordings are complete.
- The far ends do not know how large their neighbor is, so up to 40 Mbit/s still arrive for 8 ms. The router drops them, with the heartbeats of that time.
- With real processes, a hub of 128 terminals, its 7 neighbors, both masters and the grid simulator on three busy cores made a line fault late in 3 of 8 runs; that also happened before this change. In the one run
  that was read, the hub's interlock had not confirmed it 13 ms after the command, and the area had two handovers meanwhile. Such faults are on time in the simulator, so I take it for a lack of CPU. It was not profiled.
- The rate counts a substation's terminals once, although a tie line's end also goes to a second pair of masters.
