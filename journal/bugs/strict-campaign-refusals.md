# Two cores refuse a fault that the checker expects on time

**Found by** the random campaign: `wabp campaign --class classic --strict --runs 200 --seed 77000 --one-core-percent 0 --output DIR` fails
the seeds 77100 and 77193. Each has a transient fault near a line's end, a reclose after 200 ms, and a refusal as `alignment_unverified`.

**Open.** No fix was built. Both seeds also fail without the bounds for taps, surges and
undeclared shunts, without packet loss, without the reclose, and with the fault in the middle of the line.

| Seed | Trigger | On time if | Expected failure in `KnownMisses` |
|---|---|---|---|
| 77100 | A VT fuse at a terminal of an adjacent line has been blown since the start | The VT recovers after 10 ms | `FaultIsRefusedBesideAFailedVt` |
| 77193 | An end of the radial line opens 100 ms before the fault, which local relays clear after 30 ms | No end opens, or the fault lasts: it then trips 45 ms after inception | [Fixed](passive-end-streamed-late.md) |

The second is sensitive to its scenario: a copy without jitter, loss, reclose, `permanent` and the area keys was on time.

**Causes,** from a trace of `find_alignment_defect`. In both, one end has no voltage and the load is too small to align the ends, so they may be 16 ms apart.

- 77100: the ends feed 3.9 and 5.4 pu. A through fault gives the same with a clock error of half a cycle and a saturated CT, which P6 must survive beside the failed VT.
- 77193: the open end is dead and does not pick up, so it sends only 60 frames a second. The rule sees three ticks, and at each the current changes too fast to exclude that clock error.
  A fix must make that end send every tick.
