# Feeding 1,400 substations from one simulator

## Problem

Per-tick phasors for 1,400 substations would be 1.4 million datagrams a second. The testbed must not cause misoperations
either: if one end of a line sees a fault and the other a stale state, the differential trips a healthy line.

## Decisions

- **States, not samples.** A substation gets a new steady state only when its readings change. That is 6,600 updates a
  second for one storm on 120 substations. For 16 storms on 1,400 it is 176,000, or 76,000 with the 15 ms time step.
- **Whole substations.** An update holds all of a substation's channels from one solution, so its bus sums are exact even
  when small changes are held back.
- **The feed wakes nobody.** It runs 32 ms ahead and is sent every 10 ms, so a substation that sleeps 16.7 ms between idle
  frames always knows its next disturbance before it sleeps.
- **Delay before invalidity.** The design had a source report bad quality past its horizon. The host stalls for tens of
  milliseconds, and each stall would have cost every substation its pre-fault reference. A source now withholds those ticks
  for 200 ms. Repeating the last state was rejected, because the two ends of a line would then differ.

## Failures

The test with 20% loss, duplication and 0 to 4 ms of reordering on both hops found two defects.

1. A late duplicate of a subscription made the sender replay its log. The source rewound to the replayed state while its
   old horizon still stood, and gave valid measurements that were 0.15 pu wrong. A source now ignores an update older than
   its last one, and a replayed snapshot stays in the log for a full retention time.
2. Go-back-N alone delivered 2,522 valid ticks of 3,000, because one solution fills several datagrams and any reordering
   discarded the rest. With the distributor keeping the batches that follow a gap, it delivers over 2,900.
