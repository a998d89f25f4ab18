# Replacing witnesses with no disk and no operator

## Problem

With fixed witnesses, three dead substations out of 120 leave a whole area unprotected. Replacement has to work when a
majority of the old set is already gone, so the old set cannot vote on it, and any node may restart with an empty disk.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
|---|---|
| The masters agree on a new set | It does nothing for a lone master, and a restarted one forgets what it agreed to |
| Swap one member at a time with no overlap rule | Three of five and three of five with four in common need not intersect |
| Leases from a majority of all substations, alone | Two healthy masters and five healthy witnesses would stop when half of the other substations are cut off. A cold start waits a full lease |
| Let the old leases end, then lease the new set | One dead witness would cost a gap of a round trip or more |
| Leases from the peer master or from a majority, with a joint quorum while the old leases run | Chosen |

The joint quorum is a property of each voter's own leases, so safety needs no agreement on generations. They only make
the voters converge. A witness keeps no state per set: it never grants an instant twice, whichever set asks.

## Results

In `tests/authority/membership_test.cpp`, with 3 ms paths: five witnesses killed in turn cost no time without a holder,
three at once under 600 ms, and all five together with the holder under 900 ms. `spec/membership.pml` has 1,864 states
and no violation. Removing the joint quorum, or a restarted master's wait, produces disjoint sets.

The first model let each voter run as its own process, and had not finished after 100 s at depth 2,000,000. Storing
states only between rounds brought the search to seconds.

## Costs

Each master exchanges about 13 datagrams a second with each substation. That exchange doubles as the test of whether the
master can send to the substation, which frames alone do not show, and it carries the epoch's proof.
