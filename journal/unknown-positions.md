# Unknown positions, and current beside an open one

## Problem

A position had two values, and whatever was not a valid "open" was "closed". An open one was believed against its own CT. The simulator could show neither: every position was present, and each breaker and its CT were one point.
Tests on real processes found healthy trips after a plain restart, at an open coupler and beside an isolated line, and a backup that failed when it was needed.

## Unknown selectors

| Option | Verdict |
|---|---|
| Wait for the positions before a start completes | It covers restarts only, and one silent publisher would stop the whole substation |
| Solve for every unknown selector from the currents | Not built. The choices double with each bay, and parallel circuits on alternate busbars balance in several of them |
| Keep the last known position | Not built. A restart has none, and a selector is unknown precisely while it moves |
| Propose an unknown selector as open | Not built. It would inherit the [ties that the currents cannot show](bugs/idle-tie-that-reads-open.md) |
| **Propose it as closed, for one bay only, and never let it join busbars in a trip** | The existing test of one wrong bay then decides, or the fault is refused |

The last condition is needed because a second, wrong input unbalances both parts, which looks like a conducting tie.

An unknown line disconnector needed no change: one that reads closed was already trusted only after a current had passed it. An unknown breaker still counts as closed, since an open one permits a trip.

## A fault between an open breaker and its CT

The CT's current is fed from one side, and counts in the zone of the other. The same current flows in a real fault of that zone behind a position that is late or wrong.

**A coupler** has a VT on each side. If only its CT unbalances a busbar, and it was idle before, the position and the voltages must agree. The voltages count only a cycle after the current began, because a coupler that closes onto a
faulted, dead busbar has different phasors on its two sides until then, and the feeding busbar would trip. A difference must then [last for 25 ms](bugs/coupler-closed-onto-a-fault-tripped-the-feeding-busbar.md).

**A branch** has no VT on the line, so the other CTs decide. An open position is overruled once their differential operates without that CT. They keep its bound on the charging current, which they supply.

| Option | Verdict |
|---|---|
| Add the CT's current to its error bound | It also blocks a line that is closed onto a fault while its far end is open |
| A flag in the record for "open since it was idle" | The stored record has no free bit. An idle checkpoint says the same |
| Trip the feeding bus at once | Not built. It needs the far end's records in a bus zone, or a stage that omits the far end |
| **Refuse, unless no other breaker of the branch is closed** | The trip then opens nothing, and the breaker-failure stage clears the fault |

For a middle breaker that wrongly reads closed, the first version compared the voltages on its two sides. It tripped the healthy line, because the station's other bay joins both busbars, and the voltages are equal.
What differs is that the line's other CTs pass the fault's current and balance.

## The dead-station stage

| Option | Verdict |
|---|---|
| Give the zone `ends` in the plan | Deployed files would keep the bug |
| Leave isolated ends out of the sum | With a wrong position, a current through that line would read as an inflow |
| A selection in each of the 76 samples | The report would exceed a datagram |
| **One selection and one stub current in each report** | The inflow must exceed the stubs' current. A change of the selection counts as a step, so all ticks of a window agree |

An idle end that passes no current feeds no fault, so omitting it is safe whatever its position reads. The switches inside the dead station are unknown, and count as closed in the product and in the checker.

## The simulator

An end fault is solved on the CT's side, and its current is added to that CT's reading. Behind a closed breaker it is recorded as a fault of the other side with that breaker stuck, which no measurement tells apart.

The class `station_positions` has one episode in a station at a time. With two, a bolted fault took an end fault's current for 125 ms. Its return equals a flashover of the open breaker, and got a second window.

## Cost

Seeds from 7100000, two cores.

| Class | Faults | On time in 0.7.0 | Now | Median from inception, ms |
|---|---|---|---|---|
| `stations` | 1,217 | 1,193 | 1,193 | 12.55 and 12.54 |
| `station_failures` | 1,142 | 987 | 987 | 13.49 and 13.47 |
| The stage of `dead_station` | 160 | 155 | 153 | |

In 44 runs of `station_positions` that had a miss, all 54 end faults at closed breakers were on time. Of 77 at open breakers, 3 tripped and 74 were refused.
