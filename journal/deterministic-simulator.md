# The deterministic simulator

## Problem

The evidence needed is 1,000,000 faults and 100,000 handovers on the production state machines, each run reproducible
from a seed. The aim was 10 minutes of 16 cores, which is 9.6 ms of CPU time a fault.

## Design

A simulated node repeats the daemon's event loop: a batch of at most 32 datagrams, then the timer. Each receive and send
advances that node's own time, so a master that sends to 120 substations is busy for 0.6 ms. A handler runs to its end,
but sends that fall after the next scenario event wait in a queue. A kill discards them and a pause delays them, so a
failure can fall between the two commands of one decision without coroutines or hooks in the product.

Authentication, encoding and the traffic recorder all stay on. Replacing the MAC by a constant would save at most its
13% of the profile, and would hide every bug in tags and proofs.

## Speed

The guess was 1 us a datagram. The first version took 54 ms a fault in the mixed campaign. `perf` showed a flat profile,
about 85% of it in product code, led by plain stores into tables (`RecordStore::add_record`, 9 to 14%). That suggested
cache misses: strict time order visits every node once a tick.

| Change | Before | After |
|---|---|---|
| A node runs ahead by the shortest path delay (2 ms), before which no other node can affect it. 120 substations | 6.6 s (4.8 to 7.5) | 4.8 s (4.2 to 5.3) |
| The same, 24 substations | 1.45 s (1.10 to 2.43) | 1.35 s (1.09 to 2.06), within the noise |

These are medians and ranges of user time in nine alternating runs, on a shared 32-core VM at a load average of about 40.
Three runs each had shown no consistent difference. Running ahead is off while a decision trigger is armed, because a
trigger affects other nodes at once.

Cost follows substation-seconds, not faults. The campaign therefore moved to smaller areas (7 to 30 substations, with
one run in 20 up to 120) and denser storms. With that and the product's frame packing, a fault took 10 to 17 ms on
otherwise idle VMs. Those two gains were not measured separately.

## Determinism

The record and the reports were identical from the start, including under `MALLOC_PERTURB_`. The masters' SQLite files
differed in 8 bytes: the store wrote `random()` into its state row. It now writes a counter. Campaign threads make plans
one at a time, as a precaution against the global random state in METIS.
