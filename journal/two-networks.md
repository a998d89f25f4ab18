# Two networks

## Problem

After a link cut, routes detour in 50 ms. A fault in that time read "on time", because the deadline counts from the last frame, but took 49 ms from inception.

## What takes both networks

| Option | Result |
|---|---|
| Only the classes `urgent` and `critical`; the rest on the first network | Built as a one-line change of the simulator. While the first network is cut, heartbeats and routine frames stop: 5,400 violations in 150 faults, and 147 on time. It received 96 Mbit/s instead of 177. |
| The same, with a switchover for the rest | Not built. It needs feedback for one-way failures, and loses the frames of every end that has not picked up until it has switched, which is the very case of a cut just before a fault. |
| **Every datagram** | No state in the sender, and each network is exercised by the real traffic, so supervision needs no probes. A master receives twice the datagrams (226 Mbit/s instead of 113), but each network must carry the whole load anyway. |

The copies are identical, so the replay window drops the second. It is still authenticated, and then proves that its network works.
The event loop merges the two sockets by receive time, because a master reads an older timestamp as a backward clock step.

## Measured

`bench/system/network_cuts.py`, simulated, seeds 301 to 305: 12 to 40 substations, first routes of 2 to 9 ms, and a cut 0 to 25 ms before each of 150 faults.

| Case | On time | From inception, p50 / p99, ms | Handovers |
|---|---|---|---|
| One network, no cut | 150 | 13.1 / 23.5 | 0 |
| One network, link cut | 140 | 48.8 / miss | 16 |
| Two networks, no cut | 150 | 13.2 / 23.7 | 0 |
| The second network alone | 150 | 17.6 / 29.5 | 0 |
| Two networks, link cut | 150 | 17.9 / 30.6 | 1 |
| Two networks, the first cut | 148 | 19.6 / miss | 48 |
| The same with `failure_timeout_ms = 14` and `grant_margin_ms = 16` | 150 | 17.6 / 29.6 | 0 |

Seeds 301 to 310, on an earlier build, had 300 of 300 on time after a link cut and 299 after a network cut. In seed 205, two of 20 faults were late in every case, because their second route takes 16.3 ms.
40 runs of the campaign class `two_networks` from seed 1000, with 7,711 faults, broke no promise.

With coded blocks and [adaptive leases](adaptive-leases.md), on the fresh seeds 401 to 405:

| Case | On time | From inception, p50 / p99, ms | Handovers |
|---|---|---|---|
| The second network alone | 149 | 19.3 / 30.7 | 0 |
| Two networks, link cut | 150 | 18.6 / 30.5 | 6 |
| Two networks, the first cut | 150 | 19.2 / 30.5 | 2 |
| The same, seeds 301 to 305 | 150 | 18.7 / 29.4 | 7 |

Which of the two changes removed most of the handovers was not measured. These samples are too small to show 99.9%.

## A whole network's cut lapses authority

Grants are sized by the first copies. When the faster network fails, the last short grant ends after about one fast delay plus the margin, and the first that is long enough arrives
one slow round trip after the cut. In between, the holder's bids claim nothing, so witnesses may also switch. With fixed leases, 11 of the 150 faults waited for up to 8 ms, and two were late.

A grant that bridges this must last the slow round trip, and a successor must wait it out after every loss of the holder's host. Such a loss during a decision would then always be late,
whereas short grants lose about 1% of the faults that coincide with a network's failure. So the short grants stay the default. A link cut, which a fault can cause, seldom reaches a majority of the witnesses.

A wrong guess: single faults that were up to 8 ms slower than on the second network alone looked like a defect. In most, the other master held authority, and its second route was longer.

## Two addresses, one process

Exclusion assumes that a master's address reaches one process. `spec/replaced_process.pml` with `SPLIT_ADDRESSES` has two holders if the second address stays with the old process.

| Option | Verdict |
|---|---|
| A new process takes part only once it has heard both networks | A master that restarts during a network's outage would stay out, and an old process that thaws still continues on its one address. |
| Senders address one process, and stop using a network on which it does not confirm reception | Exact only after a timeout, and a new protocol to model. Not built. |
| **A process binds both addresses or exits, and the rule for moving an address covers both** | On one host, a split is impossible. Across hosts it remains the operator's rule, as with one address. Receivers tell processes apart across both networks, so they accept one and raise `duplicate_node`. |

An address that no interface has yet is bound with `IP_FREEBIND`, so one network's outage at boot does not stop the node.

## Routes

The first route is the fastest, so that adding a network changes no plan. The second is found with a penalty on the first's links and risk groups. That can miss a disjoint pair which
exists only if the first route is slower; in a grid of 12 substations and 16 links, one of 25 pairs is such a case. The planner tells it from a true single point of failure by its cut analysis, and only warns.

## Host names

Peers' names were resolved once, so a master that returned under its name at a new address stayed unheard. Each name's thread now repeats its lookup every 5 s. `--replace` used to substitute
the addresses for the names, which would have ended that; it now resolves them into the same table before the old process stops.
An own name that resolves to loopback while a peer is remote is refused. Listening on all interfaces instead would have exposed the node where nobody asked for it.
