# The main job and its target

## Problem

"Within 15 ms" can be read in three ways, and the reading decides the design. The clock can start at the fault, at the first
master that holds the evidence, or at the master that ends up commanding.

## What physics allows

Paths are 2 to 9 ms. A frame and a command on 9 ms paths take 18 ms before any pickup time, so 15 ms from inception is
impossible for distant lines. From a dead holder's evidence with a standby 6 ms slower, a closed-form model of the best design
gives 12.7% on time, and that equals the limit of the paths. Only the commanding master's own last required frame gives a
deadline that software can keep or miss.

| Origin | Use |
|---|---|
| Last required frame at the commanding master | The promise. It is the kernel receive time, so queueing and pauses count |
| First master with the evidence | Always reported, so that a slow takeover cannot hide behind a fresh deadline |
| Fault inception | Always reported; a target only where the two paths sum to at most 11 ms |

The number is the share of all injected faults that are on time, with p99.9 and the maximum. Everything above the command
path's delay is ours, and the goal for that is 1 ms at p99.9.

## Roofline

Measured on a quiet 32-core AMD EPYC VM before any product code existed:

| Step | Limit |
|---|---|
| `recvmmsg`, 200 bytes | 0.63 us a datagram, 1.6 million a second |
| SipHash-128 | 60 ns per 100 bytes (HMAC-SHA256: 290 to 490 ns; Ed25519 verification: 55 to 86 us) |
| One UDP send on loopback | 4.8 us, so 10 us for a line's two commands |
| `fdatasync`, p50 / p99.9 | 0.28 / 1.5 ms |
| 1 ms sleep, lateness at p99.9 | 1.2 to 1.7 ms; busy polling 0.006 to 0.06 ms |

Three decisions follow. A command cannot wait for a disk or for the peer, so the rule must be deterministic. Frames cannot
carry signatures, so keys are pairwise. And one sleeping process on the command path can use up the whole 1 ms by itself.

## Baseline

The first commit at which the demo ran from start to finish is `0c23ef2f67f34fc6fad5bc0cf1527bf87b75e12e`, tagged `baseline`.
It sends one frame a datagram and one copy of a command a millisecond.

## Ingest

On a quiet machine, a storm's frames cost 2.0 us each at one frame a datagram, 0.84 us of it in `recvmmsg`. They average 300
bytes, not the 200 of the roofline, and the MAC takes about 0.2 us more. One million a second is therefore out of reach through
`recvmmsg` even with a free rule; it would take AF_XDP. Packing removes 58% of the datagrams instead.

The rest is mostly cache misses along zone, terminal list and configuration. Storing the list inline and prefetching the others
when a zone is selected gave 7.1, 6.0 and 5.6 us against 8.0, 7.2 and 6.6 us, side by side on a heavily loaded host. Moving the
benchmark's senders to another thread showed no gain there.
