# Where the time goes on many machines

## Questions that one machine cannot answer

On one machine, every node shares one clock, one kernel and one pool of cores, and a datagram takes 5 us. These need separate machines, in this order:

1. **One area on 32 machines.** Do the default leases stay quiet on hosts that stall independently? Are a storm's misses then the paired probe's, or does the product add its own, for example
   through the far end's confirmation? What do real power losses and partitions do?
2. **The whole grid on about 200 machines.** Do the grid replicas, the sequencer and the record streams keep a run of 16 storms valid, and is any area worse than its probe?
