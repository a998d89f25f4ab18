# The watchdog of a replaced process made two holders

## Problem

The holder's process and its watchdog freeze. A spare process takes the master's address, and becomes the holder. The
operator then stops the frozen process, as the runbook says. It runs one more iteration, which moved its commitment to
the present, and marked it revocable because the process still took itself for the latest holder. At the exit its
watchdog granted the next 40 ms to the peer. Both masters claimed authority for about 1 ms on loopback.

The cause is wider than the watchdog. A peer grant is a promise for the *master*, but one *process* makes it.
`spec/peer_grant.pml` has one process at a time, so the quarantine after a restart was enough there.

## Model

`spec/replaced_process.pml` has two processes, an address that moves between them, and a peer that uses every grant.
With the released rules, Spin finds three counterexamples, of which only the first had been seen:

1. a former holder renews a revocable commitment long after it lost the address;
2. a process answers a `PeerGrantRequest` that waited in its socket while the address moved;
3. a process that has long been running gains the address, and commands during the other's grant. Its quarantine had
   ended long before.

With absolute times and 14 ticks the search did not end in 100 s. With times relative to the present it is unbounded,
and ends after 6.8 million states in 40 s.

## Options

| Option | Verdict |
|---|---|
| Never renew a lapsed commitment | A commitment lapses in each stall of 1 ms, so the holder would lose its epoch or its watchdog each time. It leaves 2 and 3 |
| Revocable only while the witnesses' grants cover the present | Closes 1. A holder in a lapse has no watchdog just when it has staged decisions |
| Receivers void a grant below a later epoch of the granter | Needs a receiver that knows that epoch, so it proves nothing. Kept as a second guard: it also covers a broken assumption about the address |
| Apply the test for a second process to the watchdog's datagrams | They would lose to the 150 ms for which a receiver keeps the process that has just died |
| A grant starts at most one command deadline after the process's last datagram, and the quarantine starts with the first datagram after a silence | Chosen. It is the restart's rule with "last datagram" for "death" and "first datagram" for "start", and closes all three |

## The length of a silence

A process cannot tell a cut from a move of its address. With a threshold of 300 ms, a lone master that returned from an
isolation of 1 s had no authority for 77 ms, where `PausedOrIsolatedMasterReplacesNoWitness` allows 60 ms. No threshold
is free of an assumption: an address that alternates faster than the threshold makes both processes live. The threshold
is 2 s, and the limits in docs/internals/authority.md state that an address must stay that long. A shorter isolation costs
nothing, and a longer one up to 62 ms, only if the peer is down too.

Forbidding a process to grant until it has received for the threshold would remove that assumption for grants, but
leaves every restarted master without a watchdog for 2 s. It was not built.

## Cost

One comparison for each datagram. A holder whose last datagram is over 14 ms old has no watchdog, but the witnesses
replace such a holder anyway. `tests/authority/replaced_process_test.cpp` has one test for each rule.
