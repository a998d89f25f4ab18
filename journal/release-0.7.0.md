# Final checks of release 0.7.0

The product is that of 2fad14a9. The earlier versions are 0c23ef2 (the first that did the main job), 080f8a4 (0.4.0), 63d675c (0.5.0) and ca42e91 (0.6.0), each built from its own commit.

## Three versions on one machine

A 32-core AMD EPYC VM that ran nothing else took the three versions in turn, three times, with the seeds 7070100 to 7070102. Each ran `wabp run` on the same files, from `make_storm(20)` and `make_kills(30)` of
`bench/system/scenario.py`. All 18 runs were valid, and none violated a promise.

Each version has its own testbed and grid simulator, and a storm draws among the lines that are energized at that instant. So the runs share the scenario and the seed, but not the exact list of faults.
In the storms of one seed, the median paths differ by at most 0.1 ms. Latencies are those of the faults on time. Slashes separate the three runs.

| Storm: 400 faults in 20 s | 0c23ef2 | 0.6.0 | 0.7.0 |
|---|---|---|---|
| On time | 397 / 400 / 400 | 400 / 400 / 400 | 400 / 400 / 400 |
| From the last required frame, p50, ms | 6.16 / 6.80 / 7.14 | 6.21 / 6.84 / 7.14 | 6.27 / 6.93 / 7.25 |
| The same, p99 | 9.8 / 8.6 / 9.4 | 9.3 / 8.4 / 9.4 | 8.9 / 8.7 / 9.4 |
| From inception, p50, ms | 12.5 / 13.9 / 14.5 | 13.6 / 14.8 / 15.5 | 13.2 / 14.8 / 15.5 |
| The same, p99 | 20.4 / 19.5 / 25.3 | 19.9 / 18.9 / 21.2 | 18.5 / 18.5 / 21.2 |
| Within 15 ms of inception | 319 / 254 / 236 | 292 / 205 / 183 | 312 / 213 / 180 |
| Above the path, mean, ms | 0.38 / 0.29 / 0.27 | 0.49 / 0.28 / 0.28 | 0.85 / 0.52 / 0.46 |
| The same without the interlock's wait | | | 0.31 / 0.28 / 0.29 |
| Last required frame to command sent, p50, us | 58 / 61 / 52 | 53 / 32 / 30 | 53 / 47 / 52 |
| All traffic, Mbit/s | 679 / 666 / 666 | 725 / 701 / 695 | 181 / 179 / 173 |
| Thousands of datagrams a second | 273 / 275 / 277 | 146 / 146 / 144 | 74 / 75 / 74 |
| Cores of the 120 substations | 9.7 / 9.2 / 8.4 | 6.6 / 5.4 / 5.3 | 6.1 / 5.6 / 6.0 |
| Cores of both masters, which poll | 1.9 / 1.8 / 1.8 | 2.2 / 2.2 / 2.2 | 2.2 / 2.2 / 2.2 |
| Needless handovers | 6 / 0 / 0 | 8 / 0 / 0 | 0 / 0 / 0 |
| Stalls; the longest, ms | 909 / 68 / 7; 68 | 469 / 0 / 3; 7 | 0 / 1 / 0; 1 |
| Steal time, s | 10.1 / 3.1 / 0.3 | 26.1 / 0.2 / 0.1 | 0.8 / 0.2 / 0.6 |

| Kill: 600 faults and 20 kills in 30 s | 0c23ef2 | 0.6.0 | 0.7.0 |
|---|---|---|---|
| On time | 578 / 573 / 576 | 599 / 600 / 600 | 600 / 599 / 600 |
| Interrupted faults on time | 1 of 70 | 70 of 71 | 68 of 69 |
| For those, from the first master's evidence, p50, ms | | 8.2 / 8.5 / 8.1 | 7.2 / 8.1 / 7.9 |
| From the last required frame, p50, ms | 6.26 / 6.48 / 7.26 | 6.29 / 7.12 / 7.32 | 6.32 / 7.16 / 7.35 |
| From inception, p50, ms | 12.9 / 13.2 / 14.8 | 13.8 / 15.4 / 15.9 | 13.5 / 15.3 / 15.8 |
| Above the path, mean, ms | 0.35 / 0.32 / 0.31 | 0.58 / 0.36 / 0.36 | 0.86 / 0.50 / 0.45 |
| All traffic, Mbit/s | 679 / 668 / 664 | 719 / 703 / 691 | 163 / 164 / 158 |
| Cores of the 120 substations | 9.6 / 9.0 / 8.4 | 6.9 / 5.4 / 5.9 | 6.5 / 6.1 / 6.2 |
| Stalls; the longest, ms | 692 / 141 / 169; 53 | 1,338 / 2 / 0; 10 | 1 / 5 / 0; 2 |
| Steal time, s | 10.7 / 4.7 / 0.6 | 61.7 / 0.2 / 0.5 | 2.7 / 0.7 / 0.6 |

- **The host was busy in the first round of the two older versions only,** so that round favors 0.7.0. Compare the other two.
- **Gains.** The traffic is a quarter of either older version's. Against the first version, a kill in mid-decision no longer makes its fault late, and the substations need a third less CPU.
- **No gain against 0.6.0** in the faults on time or in the time from inception. An idle machine with ample links does not show the narrow links, overload and noisy hosts that this release worked on.
- **Losses.** The persistence interlock adds 0.2 to 0.5 ms to the mean above the path, on the short paths. A master takes about 50 us instead of 31, and the substations 4 to 13% more CPU than in 0.6.0.
  Both releases are about 1 ms later from inception than the first version; see [latency-from-inception](latency-from-inception.md).
- **Not traced.** 0.7.0 refused one interrupted fault as `window_closed` (seed 7070101), in a run whose longest stall was 1.5 ms. The run's record was not kept. The same scenario in `wabp simulate` had 600 of 600 on time.

## Stored data

Each of 0.4.0, 0.5.0 and 0.6.0 wrote a simulated run of two areas, a real run of one area, and plans of 8 and 240 substations, one of them in the middle of a key rotation. The runs had a storm, a stuck breaker,
a kill, a cut and restarts, and from 0.5.0 on also orders.

| Read by 0.7.0 | Result |
|---|---|
| 244 decisions and 12 orders | Every field that the writing release printed is equal. Each row is explained, and each run gives an event report |
| 769 refusals | 576 are equal. 184 are grouped under another id within 90 ms, and 9 `no_holder` refusals of healthy zones are omitted |
| 6 run records and their reports | The checker gives all 252 faults the same outcome and latency, and the same exit status |
| 6 plans with their configurations and keys | They verify, and planning them again changes no key. The rotation continues |

The first comparison demanded equal rows, and failed on all six logs. Queries now omit a `no_holder` refusal whose time the masters cover, and the first remaining refusal then gives a row its id.
So the id of a refusal can change with an upgrade, but not that of a decision.

## Upgrade of a running area

The 8 substations of `examples/small-grid` replayed COMTRADE records with a fault on L1 every 400 ms. The old release had tripped L3, and had blocks of L1 and of one breaker. All ten processes shared one core, in a network namespace.
They were stopped, and started with the programs of 0.7.0 on the same files.

In all ten runs, both blocks stayed, no fault on L1 tripped until 0.7.0 lifted its block, and L1 then tripped. The old decisions and orders were unchanged. A handover, and a restart after planning again, worked.

| From | Restart | Time between two timely decisions, s | Status reads `protected` after, s |
|---|---|---|---|
| 0.6.0 | All at once | 1.2 / 1.2 / 1.2 | 1.4 / 1.6 / 1.4 |
| 0.6.0 | The same, beside a full build that delayed even the old release's trips | 3.2 / 2.4 / 2.4 | 4.7 / 2.4 / 5.1 |
| 0.5.0 | The same | 1.6 | 2.3 |
| 0.4.0 | The same | 2.4 | Never: it has no second cores, so its buses read `single_core` |
| 0.6.0 | One node a second | 9.2 | Not within 9 s of the last start |

The first figure is an upper bound with a resolution of 0.4 s, and includes each substation's reading of its record. With one node a second, a zone waits for a master, most witnesses and its own substations,
and `datagrams_rejected` then stays raised for a minute. The changelog therefore asks for a joint restart.

A tenth run, with an interval of 1.6 s, also took the changelog's last step: `max_frame_hold_ms = 16`, deployed by plain restarts of one node at a time. It raised no mismatch. These areas had no moved zones; `RolloutTest` covers that step on files of 0.6.0.

## A fresh Debian root

Two roots came from `debootstrap --variant=minbase bookworm`. The first got only `make` and the commit's files.

| Step | Result |
|---|---|
| `make demo` as root, without a compiler cache | 360 s with 10 jobs on a busy machine, without a warning. 20 of 20 faults on time on 120 substations |
| `wabp plan examples/small-grid`, `make package` | Both succeed. The package has 8.8 MB |
| `apt-get install` in the second root | It installs its libraries and creates the user `wabp`. The version is 0.7.0 |
| `wabp demo` there, without privileges | 10 of 10 on time. It chose 10 substations, because other work occupied the cores |
| `make test` in such a root, at the earlier commit c0cf2e5a | None of 3,349 tests failed. 16 were skipped, most for want of third-party data |
