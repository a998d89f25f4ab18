# Delay modes and the paired probe

## Problem

Between rented machines the real network takes 1 to 3 ms, and much more in its tail. It adds to a scenario's paths of up to
9 ms, so the run tests a slower network than the scenario names. The probe that should show this network's share of the
misses sent single datagrams, while a line trips only if two commands arrive in time.

## Total delay

| Option | Why not |
|---|---|
| Subtract the measured mean from the scenario's delay at the sender | The tail, which causes the misses, would add as before, and a fast datagram would arrive early |
| Hold in the kernel (netem) | The test machines' kernel has none, and it cannot hold until a time in the datagram |
| Hold in the receiving node's own shard | Shards bind ports of the kernel's choice and differ between hosts, so every host would have to learn them |

Chosen: one delay line for each host, at a port of the placement. The sending shard still draws loss, jitter and queueing and
records the datagram, so the checker sees the same record in both modes. It sends at once, with 16 bytes in front: the due
time, and the delay. The delay limits the hold, so a sender whose clock is an hour ahead cannot fill the receiver's memory.

The cost is one more process wake-up and one more loopback hop for each datagram, and a shard that must wake for each arrival
instead of reading on a timer. One thread carries all of a host's input; whether that suffices for a master's 70,000 datagrams
a second between real machines is not measured. Its lateness and overflows count with the link emulator's, so an overload
makes the run invalid.

## Paired probe

Squaring the single probe's share would assume that the two paths are independent. They share the master's host, whose stalls
delay both, so only real pairs give the floor. Pairs follow the area's lines, because their ends are neighbors and often
share a host. The rate in datagrams is unchanged.

A pair counts as late from its sending until both echoes prove it timely, so a silent host needs no timeout. A lost echo
therefore counts too, and a command is sent more than once while a probe is not. On a lossy network both make the floor too high;
`udp_probe_lost_count` shows by how much.
