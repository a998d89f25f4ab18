# How real schemes hand over

The question was whether an existing failover mechanism could give one commanding master at a time and still deliver a
trip within 15 ms of the evidence when that master dies mid-decision. This survey preceded the code. "Read" means that
the source, often only its abstract or one manual page, was opened; "recalled" is unverified.

| Scheme | Behavior | Basis |
|---|---|---|
| Centralized remedial action schemes (SCE; PacifiCorp's Jim Bridger) | Two controller sets get the same inputs over duplicated links. Usually both are active and either may trip, so there is no handover. None was found that fences controllers by epoch. | Read: Wen, Hammond and Udren 2012; Miller et al. 2009. "Both active" is recalled |
| Spire for the Substation | On a LAN, mean / max 794 / 1,665 us, and 844 / 2,104 us with a crash | Read: SRDS 2022, ERSA 2022 |
| Raft, tightest timers | 35 ms mean, 152 ms worst | Read |
| VRRPv3 | 30 to 40 ms, and two masters under a partition | Derived from its timer limits |
| BFD | 10 ms, for detection alone | Derived from its timer limits |
| uKharon | 50 us, on data-center RDMA | Read |
| etcd 3.4.23, 4 ms paths, 1 ms heartbeat, 15 ms election timeout | 52 / 70 / 130 ms min / median / max from the leader's kill to the first write | Measured before this project's code, 30 kills |

Two active controllers would be the fastest choice, but give up exclusive authority. Every exclusive mechanism that
works over wide-area links detects, then elects, then acts, and each step costs at least one path delay. wabp therefore
keeps what the deployed schemes do, with both masters deciding and sending all the time, and makes only the release at
the substation exclusive. [handover.md](handover.md) measures what that gains.
