# Grid changes in the mixed campaign

## Problem

The class `grid_change` had only line faults, blocks and one crash, and found nothing in 150 runs. `mixed` now adds a change to a quarter of
its runs, from a random stream of its own. A seed keeps its events, though its faults may fall on other elements; deleting the
`[grid_change]` table gives the earlier run. Runs with under 5 s of storm get none, because nearly every node would be restarted at once.

## What 400 such runs found

All with `--substations 7 14`, while `element` was still drawn by the generator.

| Seeds | Cause | Change |
|---|---|---|
| 116 | Product. A replacement within 450 ms of a large backward clock step replayed ticks from the future, and reported bad quality until the clock reached them: six hours | The replay admits ticks by the live rule |
| 516, 1111 | Product. A replacement while both masters were down lost its predecessor's unlogged coverage | The old process logs its interval, and the new one resumes from that tick. Logging alone left a gap of 33 ms. Passing the whole interval on was rejected: it would vouch for reports that the old process may fail to sync |
| 118 | Checker. P1 required the record of a removed terminal | The record lists removed terminals |
| 566 | Masters with old and new files logged breaker-failure sets that differ in the removed, open breaker | The checker compares sets over the grid at that time. The product still logs both and raises `decision_conflict`. Withholding the decision during a mismatch would lose the remote end's trip, and a tie line's owner cannot see the mismatch |
| 69 | Checker. A log was archived 36 ms after its corruption, before it could copy an earlier catalog back | Such a catalog is due in the final log, if any log holds it |
| 844 | Generator. The area had no substation that can be removed alone | `element = "any"` |

Afterwards 300 other seeds with a change (those from 1561 to 2818) passed: 37,829 faults, 7,589 handovers and 36,913 orders.

## Two breaker sets for one window

Seed 60 still breached P3 in this way, and the reviewer (a model) rejected the checker's exemption for seed 566. The substation that has the zone's
terminals is now the authority: its records of a breaker failure or a bus fault carry a CRC-24 of the zone's breakers, and a master with another
digest refuses the window. That refusal is final no earlier than the window's close, so it cannot precede the peer's trip.

- The heartbeat's digest was rejected: it covers all zones of a substation, and two masters can hold heartbeats of different processes.
- Bus zones had the same defect: a master without a new, open terminal ignores its record and decides too. The printed order avoids that, unless one substation both gains and loses terminals.
- The largest command has no spare byte, so the digest displaces the three bytes of `rising_current`. A line that is closed onto a fault
  while its bus is faulted too loses that shortcut, which lasts 8 ms.
- A record with both flags has the breaker-failure digest. A new fault of a bus whose breakers have all failed is therefore refused.
- Cost: a mismatched holder used to trip the remote end of a failed breaker's line. Now it trips nothing in that changed zone.

A branch had the same defect, because it kept its id when `--rename` changed its ends. Its blocks and override then applied to other plant too, against P7.

| Option | Result |
|---|---|
| A digest for branches | Rejected: it would be in every disturbed record, and the largest command has no spare byte |
| A prescribed rollout order | Used at first. It left an exclusion in P2 and P3 |
| New ids in spite of `--rename` | Rejected: the user asked to keep the ids, and may only have omitted the rename of a substation |
| The planner refuses that rename | Chosen. Without `--rename` the branch gets new zone and terminal ids, so a branch's id fixes its breakers. The cost is that the bus of an unmoved end changes too |

A node still opens a log in which a branch has other terminals, because release 0.5.0 could write one.

## On real processes

The first run of `grid_change_benchmark.py` cleared every fault, but showed gaps of up to 0.4 s in the history: each master stopped before its next periodic
coverage entry. An orderly exit now logs one. A gap of 30 ms remained when the second master stopped as soon as the first was fit, because an
entry ends over 250 ms in the past. With a wait of one second in the procedure there was none.

## Open

Removing a substation of case1354pegase rewrites about 200 nodes, and a replacement waits for a moment without a pickup. With 20 faults a second, 75 nodes remained after
17 s and still 67 after 27 s, so the testbed restarted them at once, which cost 1 and 2 faults. The longer run (`duration_ms = 56000` in `[grid_change]`) also
violated P4: the history of one restarted substation has a gap from 385 ms before its restart. The cause is not established; a pickup began at that tick.
