# Two cores refuse a fault that the checker expects on time

**Found by** the random campaign: `wabp campaign --class classic --strict --runs 200 --seed 77000 --one-core-percent 0 --output DIR` fails
the seeds 77100 and 77193. Each has a transient fault near a line's end, a reclose after 200 ms, and a refusal as `alignment_unverified`.

**Open.** No fix was tried, and the refusing condition in `find_alignment_defect` was not traced. Both seeds also fail without the bounds for taps, surges and
undeclared shunts, without packet loss, without the reclose, and with the fault in the middle of the line.

| Seed | Trigger | On time if | Expected failure in `KnownMisses` |
|---|---|---|---|
| 77100 | A VT fuse at a terminal of an adjacent line has been blown since the start | The VT recovers after 10 ms | `FaultIsRefusedBesideAFailedVt` |
| 77193 | An end of the radial line opens 100 ms before the fault, which local relays clear after 30 ms | No end opens, or the fault lasts: it then trips 45 ms after inception | `FaultIsRefusedOnARadialLineWithAnOpenEnd` |

The second is sensitive to its scenario: a copy without jitter, loss, reclose, `permanent` and the area keys was on time.
