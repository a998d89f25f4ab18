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

## Details at 4ae4ff9c

From `docs/authority.md` of that commit.

### Replacing witnesses

Every substation and both masters vote on the witness set with 300 ms leases (`Nomination`, `Appointment`). A master
bids only for instants at which its set is appointed, either by both masters or by itself and a majority of the area's
substations. A voter that changes its vote requires majorities of both the old and the new members until its old
leases have ended. A restarted substation does not vote for 300 ms, and a restarted master relies on its peer alone for
that time.

The holder replaces a witness that has been silent for 200 ms, or is over 22 ms away in either direction, with the first entry of the area's
`substations` that is within 21 ms. While it reaches most substations, it reinstates a planned witness that returns. The other master does so too if there is no holder,
or if it reaches most substations and the holder's commands do not, even through it.
