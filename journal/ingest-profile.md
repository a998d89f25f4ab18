# Where a master's receive time goes

## The benchmark measured cold caches

It queued one tick, woke the master, and timed the draining. The profile charged hundreds of nanoseconds to functions that read one
field. On a loaded machine, with the same product code:

| Method | ns a frame | Of which `recvmmsg` |
|---|---|---|
| Sleep between ticks | 5,700 to 6,200 | 1,850 to 2,000 |
| Spin between ticks | 5,000 to 5,200 | 1,700 |
| Eight sender threads keep four ticks queued; timers included | 3,500 to 3,800 | 1,260 to 1,370 |

The last is what a saturated master sees, so it was kept. It is no gain of the product, and its figures do not compare with earlier
ones. The workload also gained heartbeats and the peer's refusal notices. Without them the master must assume that other nodes have
refused, and it decided 98 of 100 faults.

## Roofline

The target leaves 1,000 ns a frame. `recvmmsg` alone took 930 to 1,110 ns. SipHash is about 15% of the rest, and cannot
shrink without another MAC. A storm frame causes five zone evaluations, because a line is evaluated when each of its ends arrives.

## Changes

Each row adds one change to the row above. Five alternated runs on an idle VM, on the same five seeds.

| Change | ns a frame, median | Range |
|---|---|---|
| Release 0.2.0 | 2,761 | 2,377 to 2,894 |
| Receive ring (`AF_PACKET`), whose slots are prefetched | 1,564 | 1,421 to 1,813 |
| Prefetch the next tick's slot of the record store | 1,583 | 1,524 to 2,003 |
| Gather a zone's flags once, and inline the healthy path | 1,456 | 1,407 to 1,874 |
| Select zones without branches | 1,432 | 1,378 to 1,466 |
| `crypto_verify_16` for `sodium_memcmp` | 1,487 | 1,342 to 1,732 |
| Copy checkpoints whole in the codec | 1,409 | 1,288 to 1,537 |
| Skip idle breaker-failure zones in the first second | 1,401 | 1,333 to 1,589 |
| Align the store's slots, so that a record touches three cache lines | 1,355 | 1,268 to 1,412 |
| `-O3` (rejected) | 1,370 | 1,308 to 1,496 |
| Every kept change, but with the socket | 2,411 | 2,165 to 2,730 |

Only the ring exceeds the noise by itself; the other changes gain 13% together. The MAC comparison was kept because its share of
the profile fell from 3% to 1%. Huge pages for the heap changed no share of the profile, so TLB misses were a wrong guess. One `-O3` run decided 98 of
100 faults and refused two, probably after a stall of a sender thread; it was not traced.

The ring is off by default because it bypasses the host's firewall and needs a capability, and an area of 120 substations does not need it.

The faster master outran the senders, which now use connected sockets and queue 8 ticks. With 12 senders and 16 ticks, one sender could fall
further behind than the store keeps records, and up to 20 faults were refused.

Not tried: evaluating a line only when its last end has arrived, which would remove 1.9 of the five evaluations. The first
evaluation opens the candidate for a refusal, so this changes the refusal rule.

## From the last frame to the command

Medians in us on a loaded machine, three alternated runs of 100 faults:

| Stage | Before | With `CacheWarmer` |
|---|---|---|
| In the socket | 5.8 / 6.6 / 5.0 | 6.4 / 5.1 / 4.7 |
| Authenticate and decide | 10.2 / 11.9 / 7.8 | 6.9 / 7.1 / 6.4 |
| Build the first command | 5.8 / 6.1 / 5.0 | 4.5 / 4.5 / 3.9 |
| Two sends and the second command | 15.5 / 17.2 / 14.4 | 15.1 / 15.1 / 13.9 |
| Total | 40.9 / 46.5 / 35.7 | 35.6 / 33.5 / 31.8 |

The first command took four times as long to build as the second, so the code of a trip was cold: 50 ms of frames pass between two
faults. An idle master now evaluates and encodes its latest line decision every millisecond and discards the result. That does
not help its first fault. The ring gained nothing here (44 against 41 us in one pair).

At 200 faults a second the holder sent about 40,000 datagrams a second, a quarter of its core. It now omits the early
[copies of a command](command-retransmission.md) while frames have waited for over 0.5 ms. That change was not measured by itself.
