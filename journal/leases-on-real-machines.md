# Leases on real machines

## Questions that one machine cannot answer

The simulator charges nothing for a datagram, and its noise is a model. On one real machine all nodes stall together. So these need separate machines:

1. Does a shorter lease at least halve the late faults after the loss of the holder's host, for at most 0.5 point in ordinary storms?
2. How late do a master and its link emulator wake on such hosts, and which way of waiting helps?

One area of 120 substations on 32 machines is the smallest cluster on which each master and witness has a machine of its own, and no host of substations is saturated.
