# A replica of the grid simulator for each area

## Problem

Both invalid runs of 16 areas in [many-machines.md](many-machines.md) ended because the one grid simulator fell behind, by 8.9 s and
by 303 ms. Its thread solved the grid, encoded the states of 1,400 substations, sent 158 Mbit/s and polled every control connection.
Every measurement of every area waited for it.

## Options

| Option | Result |
|---|---|
| A simulator for each area, with equivalents at the boundaries | Not built. The two ends of a tie line would come from different solutions, and their difference is a differential current |
| A faster simulator | `-O3`, AVX2, profile-guided optimization and reciprocity in the solver gave no clear gain |
| An exact replica of the whole grid for each area (chosen) | Publishing was most of the cost: a replica takes 0.16 to 0.18 of a core for 16 storms, against 0.56 to 0.85 for the single simulator. Its feed is 8 Mbit/s |

## Design

The simulator was deterministic for a sequence of calls, but the calls depended on when its thread woke. Now the only
inputs are entries of a log, each with a tick, and `simulate_to()` gives the same solutions however often it is called.

- **The sequencer simulates nothing.** It seals ticks by its clock alone, so a slow or dead replica delays only its own area. The
  longer lookahead of a quiet grid needs to know that the grid is quiet: replicas report that as a hint. A wrong hint could
  delay a trip, but cannot make replicas differ.
- **Each batch repeats every unacknowledged input,** about 15 of 25 bytes, so a loss costs 2 ms and no round trip.
- **A restart replays the log.** The timeline holds closures, so a snapshot would have needed a rewrite of it. The price: at
  0.18 of a core, a replica that restarts after a minute of 16 storms needs about 13 s, and after an hour 13 minutes.
- **Its streams continue** because their sequence numbers start at the time in nanoseconds, above any of its predecessor's.
- **A reference replica** on the coordinator's host keeps the ground truth, so that no distributor's loss loses it.
- **Clock offsets** are applied by each replica's own clock. They change one substation's updates and no solution.
- **Overload or outage.** A replica that falls 200 ms behind while it acknowledges the log is overloaded, and the run is invalid.
  One that had lost the log has a real failure, and gives its area a `feed_stall` event.

The cost is on one machine: 16 areas now solve the grid 17 times, about 3 cores for 16 storms instead of 0.7. One replica
for all areas of a host would avoid that, at the price of a larger lag. It was not built.

## Equal bits

The digest covers every bit of every bus voltage, so it finds a difference of one unit in the last place of one setpoint.
I expected equal results from one binary, since it is built without FMA. A test that hides the processor's features from the
C library and gives Eigen other cache sizes showed otherwise. There are two candidates, and I fixed both without testing them apart:

- glibc selects `sin`, `cos` and `atan2` by the processor. The few calls now use `long double`, for which it has one implementation.
- Eigen blocks its LU factorization by the cache sizes, which changes the order of its sums. They are now fixed.

Logarithms only rank the candidates for a fault, so they matter only at a tie within one unit. Exponentials in the publisher reach one
substation. The planner also calls the C library; the test covers generated grids of eight seeds, but not imported
ones, whose projection uses sines. No second kind of processor was at hand. If one differs, the digest ends the run before time 0.

## Recovery from 2 s without trips

A replica that is behind causes missed trips, which cause more active faults, which make it slower: 16 untripped storms keep
about 120 faults active, and a solution costs their square. If that exceeds one core, it never catches up.
`grid_simulator_benchmark --benchmark_filter=replicate`, 8 s of 16 storms with CPU time as the clock, on a host with a load of 20 to 50:

| | Cores | Lag at p99.9 | Largest lag |
|---|---|---|---|
| Every fault tripped (two runs) | 0.16, 0.18 | 4.0, 4.1 ms | 4.8, 4.5 ms |
| No trips for 2 s, step of 15 ms (two runs, the second under a profiler) | 0.39, 0.52 | 239, 775 ms | 241, 778 ms |
| The same, step of 45 ms over 56 active faults (chosen; one run) | 0.26 | 25 ms | 28 ms |

The profile had 22% in the transfer impedances and 15% in the tree paths. I estimated a factor of 1.6 from rewriting both, which is too
little for machines of half the speed. A step of 45 ms for everything would open a breaker up to 90 ms after its trip, near the
breaker-failure timer. So only inceptions, backup relays and returns to service take it, and wabp's trips keep 15 ms.

## Runs with 16 replicas

Both on one machine and the elastic clock, so their lag measures nothing.

| Grid | Result |
|---|---|
| 160 substations, 96 faults, four holders killed | Valid, no violation, all on time |
| 1,400 substations, 16 storms for 3 s | All areas were protected after 0.5 s. I stopped it after 160 s on a host that other work needed, without a verdict |

[Real machines](valid-runs-on-noisy-machines.md) needed a faster solver, and a longer limit of the lag.

## Failures on the way

- A test that started the scenario before its replica had reported was cancelled at once as 57 years behind. Lag now counts from time 0.
- With the status as an alternative of the feed's variant, g++ 12 warned of an overflow that does not exist. As a payload it
  also stays out of the substation.
- The test of a restarted replica failed in CI, seemingly from load. It failed at 3 of 100 phases of its start time on any host: the
  harness called the replica once a millisecond, although its deadline asked for an immediate call. None of 400 failed afterwards.

## Details at 4ae4ff9c

From `docs/grid-simulator.md` of that commit.

### The feed in real time

Each area has a *replica*: a process on the area's distributor host that simulates the whole grid and serves that area's
substations. All replicas apply one log of inputs, which the *sequencer* on the coordinator's host writes: time 0, trips and
clock errors. A further replica there records the ground truth; no measurement waits for it.

- Every 2 ms the sequencer seals the log up to 32 ms ahead of the present, which the breaker opening time allows. That is 45 ms
  between machines, and 150 ms while the grid is quiet. It gives each input the last sealed tick, and waits for no replica.
- A replica sends each substation a batch of states at most every 10 ms, and relays trips, which are repeated until the
  sequencer acknowledges them. Both hops are sequenced UDP with retransmission.
- A restarted substation gets a snapshot. A replica that was cut off or restarted replays the log and catches up.
- Every 20 ms each replica reports a hash of all its solutions so far. If two differ, the run is invalid. With one build and one C
  library, the solutions have the same bits on every x86-64 processor.
- The *lag* of a tick is the time from when it was due to be sealed until a replica had simulated it. `simulator_lag` in the
  report has its distribution. On one machine a lag over 200 ms makes the run invalid.
  On several, one over 100 ms is a `feed_stall` event of that area, and one over 2 s makes the run invalid if the replica was in contact with the sequencer.

The feed is not authenticated, so run the testbed on a closed network.

Each batch carries a horizon: the last tick whose changes are complete. A source withholds later ticks for 200 ms, so a
stall of the host delays measurements but never falsifies them. After that they are invalid.
