# Leases on real machines

## Questions that one machine cannot answer

The simulator charges nothing for a datagram, and its noise is a model. On one real machine all nodes stall together. So these need separate machines:

1. Does a shorter lease at least halve the late faults after the loss of the holder's host, for at most 0.5 point in ordinary storms?
2. How late do a master and its link emulator wake on such hosts, and which way of waiting helps?

One area of 120 substations on 32 machines is the smallest cluster on which each master and witness has a machine of its own, and no host of substations is saturated.

## Method

A coordinator with 4 cores, two masters with 8, and five witnesses and 24 hosts of substations with 2: AMD EPYC VMs on shared hosts, whose speeds differ by up to a factor of two, joined by a tunnel with an MTU of 1,500.
The load is that of `many_machines_storm.toml`, with default settings and `added` delays. A storm lasts 68 s. A run with kills lasts 61 s, and kills the holder in mid-decision 40 times. The builds alternated in a rotating order.
To halve the time, storms and kills ran on two such sets at once. Each build judged its own records, and 0.7.0 counts some of the network's misses under `substation` and `testbed`.

| Build | Commit | Design |
|---|---|---|
| Speculative | 14bb248a | The faulted substations make the witnesses [hand over at each fault](speculative-handover.md) |
| Race | d1bbad3e | The witnesses [switch to the master that decides first](race-for-authority.md) |
| Cap | 01ced072 | A lease of 3 ms, with lazy adoption |
| a657e900 | | The adaptive lease, which ignores a [single spike](delay-spikes.md) |
| Forgetting | 5292d232 | The same with lazy adoption, and it forgets noise within 9 s |
| Kept | c8b8855f | The same, and it requests the longest lease once a host loss is late anyway |
| Polling | | a657e900 with [polling masters](wake-ups-on-a-masters-host.md), which the other builds lack |

The builds were made before a rebase, so they lack some unrelated fixes that these commits have.

## Result

**The adaptive lease stays.** A design had to halve the late faults after a host's loss, and cost at most 0.5 point in ordinary storms. Three runs each, seeds 1201 to 1223:

| | 0.7.0 | Speculative | Race |
|---|---|---|---|
| Faults that a host kill interrupted, missed of 120 | 110 | **47** | 84 |
| The same for process kills; the other faults of those runs | 49; 29.5% | 37; 26.7% | 47; 27.9% |
| Storms: missed of 4,080; the probe | 19.1%; 12.4% | 22.9%; 13.5% | 24.8%; 13.5% |
| Of those, for lack of authority | 2 | **169** | **116** |
| Of those, for a stale epoch; at the master | 0; 2 | 24; 8 | 4; 6 |
| Handovers in the storms | 62 | 3,606 | 741 |

The speculative handover meets the first condition, and misses the second by a factor of eight. The cap ran once, on quieter machines: 10 of 40 late against 25, but 14 of 800 ordinary misses for authority against none.

**What stands in the way.** These hosts stall for longer than any lease that a timely handover allows. In two storms no master held authority at 125 and 195 of 1,360 decisions under grants of 14 ms, against 1 with 0.7.0.
The noisy model had promised a gain for the speculative handover, 6.5% against 8.4%, because its two masters' paths suffer independently. Real stalls are mostly at the substations' hosts, and hit both.

**The first repair of the lease had a cost that only this trial showed.** a657e900 missed 25 of 4,080 for authority against 0.7.0's 2: bursts outlasted a lease of middle length, whereas 0.7.0's bug had pinned the lease at its maximum.
The kept lease removes that. On seeds 1301 to 1303, where it ran after the other two instead of between them:

| | 0.7.0 | Forgetting | Kept |
|---|---|---|---|
| Missed of 4,080; the probe | 22.4%; 14.0% | 21.8%; 14.8% | 18.8%; 11.5% |
| For authority; for a stale epoch; at the master | 5; 1; 1 | 2; 0; 5 | 0; 0; 1 |

With it, 40 of 40 faults that a host kill interrupted were late, so the target of 45% is missed. Process kills made 18 of 40 late, beside 32% of the others, which is within twice their share. Each is one run.

## All runs

From seed 1311 to 1322, one master's host had 53 to 62% of its time stolen. In 1311 a kill fired after its restart was due, so the faster master stayed down, and the run is invalid. Every violation is a [gap in the history](bugs/needless-gaps-on-stalling-hosts.md) of 4 to 505 ms that a node could have covered, with 0.7.0 too.
Seeds 1111 to 1121 ran on an earlier, quieter set.

| Run | Exit, violations | Ordinary missed | Probe late | Stages of the ordinary misses | Stale epoch | Interrupted missed (authority) | Handovers | Healthy refusals | Datagrams a ms |
|---|---|---|---|---|---|---|---|---|---|
| 0.7.0, host kills, 1111 | 0, 0 | 65 of 1180, 5.5% | 1.5% | authority 16, frames 5, master 12, network 20, substation 5, testbed 7 | 0 | 25 of 40 (23) | 82 | 340 | 60 |
| Cap, host kills, 1111 | 0, 0 | 77 of 1180, 6.5% | 3.0% | authority 18, frames 5, network 36, substation 8, testbed 10 | 3 | 10 of 40 (10) | 1078 | 914 | 84 |
| a657e900, host kills, 1111 | 0, 0 | 41 of 1180, 3.5% | 1.7% | authority 16, master 2, network 18, substation 2, testbed 3 | 1 | 34 of 40 (34) | 99 | 64 | 59 |
| 0.7.0, storm, 1112 | 0, 0 | 31 of 800, 3.9% | 4.5% | frames 1, master 2, network 21, substation 1, testbed 6 | 0 |  | 19 | 1160 | 59 |
| Cap, storm, 1112 | 0, 0 | 35 of 800, 4.4% | 4.9% | authority 14, master 2, network 18, substation 1 | 0 |  | 930 | 20 | 96 |
| a657e900, storm, 1112 | 0, 0 | 26 of 800, 3.2% | 3.8% | authority 1, network 22, substation 2, testbed 1 | 0 |  | 8 | 2 | 63 |
| a657e900, mixed stations, delay of 100 ms, 1121 | 0, 0 | 19 of 665, 2.9% | 2.2% | frames 3, network 15, substation 1 | 0 |  | 6 | 12 | 66 |
| 0.7.0, mixed stations, delay of 100 ms, 1121 | 0, 0 | 26 of 666, 3.9% | 2.8% | authority 1, frames 3, master 1, network 18, substation 1, testbed 2 | 1 |  | 17 | 13 | 69 |
| 0.7.0, storm, 1201 | 0, 0 | 203 of 1360, 14.9% | 8.4% | authority 2, frames 2, master 2, network 150, substation 31, testbed 16 | 0 |  | 32 | 286 | 58 |
| Speculative, storm, 1201 | 0, 0 | 273 of 1360, 20.1% | 11.5% | authority 32, frames 4, master 2, network 203, substation 15, testbed 17 | 13 |  | 1245 | 312 | 66 |
| Race, storm, 1201 | 0, 0 | 202 of 1360, 14.9% | 9.1% | authority 3, frames 1, network 184, substation 12, testbed 2 | 1 |  | 323 | 578 | 65 |
| a657e900, storm, 1201 | 0, 0 | 347 of 1360, 25.5% | 11.2% | authority 2, frames 3, master 2, network 177, substation 37, testbed 126 | 0 |  | 28 | 3689 | 60 |
| Polling, storm, 1201 | 1, 1 | 496 of 1360, 36.5% | 23.3% | frames 8, master 1, network 287, substation 34, testbed 166 | 0 |  | 10 | 7758 | 72 |
| Race, storm, 1202 | 1, 1 | 296 of 1360, 21.8% | 9.2% | authority 33, frames 10, master 3, network 202, substation 22, testbed 26 | 3 |  | 208 | 1180 | 66 |
| 0.7.0, storm, 1202 | 0, 0 | 159 of 1360, 11.7% | 8.9% | network 124, substation 16, testbed 19 | 0 |  | 16 | 1488 | 56 |
| Speculative, storm, 1202 | 0, 0 | 226 of 1360, 16.6% | 8.6% | authority 59, frames 2, master 2, network 126, substation 20, testbed 17 | 6 |  | 1122 | 392 | 67 |
| Polling, storm, 1202 | 0, 0 | 238 of 1360, 17.5% | 11.1% | authority 2, frames 1, network 209, substation 24, testbed 2 | 0 |  | 10 | 469 | 64 |
| a657e900, storm, 1202 | 0, 0 | 253 of 1360, 18.6% | 12.0% | authority 8, frames 2, master 5, network 178, substation 32, testbed 28 | 2 |  | 29 | 1001 | 57 |
| Speculative, storm, 1203 | 0, 0 | 435 of 1360, 32.0% | 20.5% | authority 78, frames 6, master 4, network 270, substation 31, testbed 46 | 5 |  | 1239 | 3742 | 69 |
| Race, storm, 1203 | 0, 0 | 515 of 1360, 37.9% | 22.2% | authority 80, frames 10, master 3, network 394, substation 23, testbed 5 | 0 |  | 210 | 1236 | 68 |
| 0.7.0, storm, 1203 | 0, 0 | 416 of 1360, 30.6% | 19.7% | frames 4, network 334, substation 43, testbed 35 | 0 |  | 14 | 1219 | 60 |
| a657e900, storm, 1203 | 0, 0 | 347 of 1360, 25.5% | 14.7% | authority 15, frames 3, master 1, network 264, substation 27, testbed 37 | 1 |  | 21 | 1363 | 59 |
| Polling, storm, 1203 | 0, 0 | 316 of 1360, 23.2% | 16.6% | authority 12, frames 1, network 274, substation 27, testbed 2 | 0 |  | 22 | 656 | 66 |
| 0.7.0, host kills, 1211 | 0, 0 | 145 of 1180, 12.3% | 6.3% | authority 11, frames 4, master 2, network 97, substation 17, testbed 14 | 2 | 36 of 40 (36) | 79 | 770 | 57 |
| Speculative, host kills, 1211 | 0, 0 | 212 of 1180, 18.0% | 10.8% | authority 17, frames 6, master 1, network 162, substation 17, testbed 9 | 6 | 13 of 40 (8) | 670 | 1032 | 66 |
| Race, host kills, 1211 | 0, 0 | 192 of 1180, 16.3% | 8.7% | authority 12, frames 2, master 2, network 159, substation 10, testbed 7 | 3 | 21 of 40 (15) | 274 | 771 | 65 |
| Race, host kills, 1212 | 0, 0 | 420 of 1180, 35.6% | 21.8% | authority 21, frames 19, master 16, network 306, substation 29, testbed 29 | 1 | 30 of 40 (21) | 234 | 2137 | 64 |
| 0.7.0, host kills, 1212 | 0, 0 | 443 of 1180, 37.5% | 26.1% | authority 16, frames 15, master 3, network 308, substation 47, testbed 54 | 4 | 36 of 40 (34) | 86 | 3949 | 59 |
| Speculative, host kills, 1212 | 1, 1 | 420 of 1180, 35.6% | 23.9% | authority 18, frames 16, master 6, network 282, substation 41, testbed 57 | 7 | 22 of 40 (10) | 672 | 2960 | 67 |
| Speculative, host kills, 1213 | 0, 0 | 236 of 1180, 20.0% | 10.6% | authority 21, frames 5, master 1, network 165, substation 23, testbed 21 | 3 | 12 of 40 (10) | 635 | 534 | 66 |
| Race, host kills, 1213 | 0, 0 | 252 of 1180, 21.4% | 9.8% | authority 37, frames 9, master 7, network 183, substation 9, testbed 7 | 2 | 33 of 40 (30) | 258 | 323 | 65 |
| 0.7.0, host kills, 1213 | 0, 0 | 173 of 1180, 14.7% | 7.9% | authority 14, master 2, network 118, substation 23, testbed 16 | 0 | 38 of 40 (37) | 69 | 710 | 59 |
| Race, process kills, 1221 | 1, 1 | 227 of 1180, 19.2% | 11.0% | authority 6, frames 2, master 3, network 201, substation 9, testbed 6 | 3 | 14 of 40 (6) | 245 | 1786 | 64 |
| Speculative, process kills, 1221 | 0, 0 | 245 of 1180, 20.8% | 11.3% | authority 16, frames 5, master 1, network 187, substation 12, testbed 24 | 3 | 8 of 40 (2) | 669 | 2436 | 64 |
| 0.7.0, process kills, 1221 | 0, 0 | 234 of 1180, 19.8% | 12.4% | authority 1, frames 3, master 1, network 177, substation 23, testbed 29 | 0 | 11 of 40 (7) | 58 | 1679 | 58 |
| 0.7.0, process kills, 1222 | 1, 1 | 480 of 1180, 40.7% | 17.7% | authority 34, frames 43, master 80, network 207, substation 43, testbed 73 | 1 | 25 of 40 (5) | 91 | 3436 | 64 |
| Speculative, process kills, 1222 | 0, 0 | 450 of 1180, 38.1% | 17.1% | authority 45, frames 23, master 40, network 274, substation 20, testbed 48 | 1 | 21 of 40 (4) | 576 | 1533 | 64 |
| Race, process kills, 1222 | 0, 0 | 418 of 1180, 35.4% | 15.3% | authority 39, frames 15, master 58, network 248, substation 11, testbed 47 | 0 | 16 of 40 (4) | 177 | 438 | 63 |
| Speculative, process kills, 1223 | 0, 0 | 249 of 1180, 21.1% | 10.4% | authority 17, frames 2, master 7, network 164, substation 36, testbed 23 | 3 | 8 of 40 (3) | 554 | 765 | 64 |
| Race, process kills, 1223 | 0, 0 | 344 of 1180, 29.2% | 18.0% | authority 15, frames 5, master 1, network 298, substation 23, testbed 2 | 1 | 17 of 40 (5) | 260 | 754 | 64 |
| 0.7.0, process kills, 1223 | 0, 0 | 332 of 1180, 28.1% | 15.4% | authority 8, frames 3, master 16, network 238, substation 23, testbed 44 | 2 | 13 of 40 (10) | 65 | 1180 | 57 |
| Forgetting, storm, 1301 | 0, 0 | 295 of 1360, 21.7% | 13.1% | frames 2, network 281, substation 9, testbed 3 | 0 |  | 12 | 269 | 60 |
| 0.7.0, storm, 1301 | 0, 0 | 317 of 1360, 23.3% | 13.3% | authority 1, frames 1, network 239, substation 48, testbed 28 | 0 |  | 20 | 672 | 61 |
| Kept, storm, 1301 | 0, 0 | 277 of 1360, 20.4% | 13.9% | frames 1, network 261, substation 15 | 0 |  | 23 | 611 | 60 |
| 0.7.0, storm, 1302 | 0, 0 | 213 of 1360, 15.7% | 9.4% | authority 2, frames 1, network 155, substation 34, testbed 21 | 1 |  | 11 | 533 | 58 |
| Forgetting, storm, 1302 | 0, 0 | 338 of 1360, 24.9% | 17.6% | authority 1, frames 7, master 5, network 278, substation 41, testbed 6 | 0 |  | 24 | 496 | 60 |
| Kept, storm, 1302 | 0, 0 | 251 of 1360, 18.5% | 10.6% | frames 1, network 212, substation 38 | 0 |  | 23 | 320 | 61 |
| Forgetting, storm, 1303 | 0, 0 | 256 of 1360, 18.8% | 13.7% | authority 1, frames 2, network 232, substation 21 | 0 |  | 12 | 60 | 61 |
| 0.7.0, storm, 1303 | 0, 0 | 382 of 1360, 28.1% | 19.3% | authority 2, frames 8, master 1, network 294, substation 57, testbed 20 | 0 |  | 20 | 1952 | 62 |
| Kept, storm, 1303 | 0, 0 | 239 of 1360, 17.6% | 10.1% | frames 3, master 1, network 215, substation 19, testbed 1 | 0 |  | 16 | 480 | 60 |
| Forgetting, host kills, 1311 | 3, 0 | 1043 of 1180, 88.4% | 19.6% | authority 254, frames 68, master 543, network 116, substation 4, testbed 58 | 1 | 37 of 40 (7) | 92 | 124242 | 51 |
| Forgetting, host kills, 1312 | 1, 2 | 646 of 1180, 54.7% | 22.1% | authority 70, frames 58, master 146, network 255, substation 12, testbed 105 | 0 | 36 of 40 (25) | 140 | 2268 | 65 |
| Forgetting, process kills, 1321 | 1, 1 | 630 of 1180, 53.4% | 22.6% | authority 50, frames 21, master 105, network 338, substation 16, testbed 100 | 0 | 31 of 40 (8) | 170 | 1219 | 62 |
| 0.7.0, process kills, 1321 | 1, 2 | 602 of 1180, 51.0% | 19.0% | authority 70, frames 27, master 112, network 259, substation 24, testbed 110 | 9 | 27 of 40 (7) | 177 | 1475 | 61 |
| Forgetting, process kills, 1322 | 1, 7 | 775 of 1180, 65.7% | 29.3% | authority 110, frames 108, master 172, network 281, substation 17, testbed 87 | 1 | 31 of 40 (7) | 189 | 6160 | 68 |
| 0.7.0, process kills, 1322 | 1, 1 | 734 of 1180, 62.2% | 27.8% | authority 123, frames 126, master 179, network 215, substation 4, testbed 87 | 13 | 37 of 40 (8) | 167 | 10485 | 67 |
| Kept, host kills, 1411 | 0, 0 | 288 of 1180, 24.4% | 12.1% | authority 32, frames 2, master 2, network 222, substation 23, testbed 7 | 0 | 40 of 40 (39) | 64 | 521 | 58 |
| Kept, process kills, 1421 | 0, 0 | 379 of 1180, 32.1% | 15.8% | authority 16, frames 10, master 12, network 296, substation 10, testbed 35 | 0 | 18 of 40 (8) | 86 | 1219 | 57 |

The two clusters took 107 core-hours.
