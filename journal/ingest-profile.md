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

## Leads

None has been tried, because false trips remain and come first.

- `recvmmsg` alone takes about the 1 us that the target allows, so the target needs a mapped receive ring.
- `select_zone` is the hottest function of the engine, with most samples on its first stores. They probably wait for the record store's slot
  writes, which miss the cache. Prefetching the next tick's slots, smaller slots or huge pages would test that.
- `update_zone` has 41% of its samples on reading the far end's slot.
- The daemons ask the kernel for each source address and do not use it.
