# End faults behind a breaker that does not read open

## Problem

The [refusal of end faults](unknown-positions.md#a-fault-between-an-open-breaker-and-its-ct) needed an open position and an idle checkpoint. The far end of a healthy line still tripped if the position was missing, wrong or late,
or if the breaker had opened under 40 ms before.

## What tells the two apart

In both an end fault and a real fault with one infeed, one CT conducts and the others balance. An earlier note took them for equal, but they differ in two ways.

- **The near breaker's past.** A closed one passes the load or the charging current up to the inception. An open one passes nothing.
- **The far end's voltage.** A connected end without infeed has the fault's own voltage, which changes the most. A smaller change proves that some breaker between the two buses is open.

The voltage does not say which breaker. A line that is closed onto its own fault, with its far end open, has the same currents and voltages. The far end must therefore be proven closed, by its charging current or by a valid
position, and its bus must have been live. Otherwise a site without position inputs would lose every trip of a reclose, and so would every radial line.

| Option | Verdict |
|---|---|
| Veto whenever the position reads open, without a proof of a pause | It refuses a radial line's faults beside a stuck input, and a restrike |
| Count the charging current in the checkpoints | They are compensated, and their limit of 0.2 pu exceeds the charging current of most lines |
| Trip only the near breaker, which is right in both cases | Not built. The breakers of a plain line would vary between ticks, and two masters could then conflict |
| Veto in the interlock, which waits 8 ms anyway | Not built. The master would log a trip of a healthy line, and the fault would read `late` |
| **`ConductionTracker` reports each pause, and the rule compares the voltages** | Chosen |

The tracker's state shares the four bits of `EndState::failure_sides`, which only a failed breaker uses. A new field would have changed the stored record blocks. Old records read as a steady current.

## Details that the cases needed

- For a cycle after an opening, the far end's phasor holds the load that the near CT no longer balances. The other ends must exceed that load until then.
- A restrike has the same pause. The tracker marks a pause that ended a forward overcurrent, and the rule then trips if the other closed ends have lost their voltage. **Wrong guess:** it first tripped unless the voltages showed a separation, and an independent tester (a model) tripped a healthy line beside a short parallel one. A faulted checkpoint was the first proof, but the terminal discards those when its current returns. That ends the rule's part in the [refusal of a restrike](bugs/open-position-blocks-a-radial-line.md).
- **Wrong guess:** a valid closed position was first enough for an idle far end. The transient test then refused 6 more recloses, whose position channels never change.
  Such a position now counts only if the line's charging current is too small to contradict it, and if it has not stayed closed through the interruption of a fault.
- In the first ticks the near voltage has changed by under the 0.02 pu that an undisturbed end may hide, so the rule waits 8 ticks. That delayed every fault of an unloaded radial line by 6 ms.
  A far end whose voltage has changed 1.5 times as much now ends the wait at once.

## The same fault in front of a bus

With the CT on the line's side, the fault's current counts in the bus zone, and the whole healthy bus tripped. A bus that carried load while this breaker was idle has another source, and that source would feed a fault of the bus too.
The [differentials without that CT](bugs/bus-trip-omitted-a-needed-breaker.md) must therefore operate, exactly as if it read open. The load must exceed 0.1 pu, and four times what the idle breaker carried.
The first limit was 0.4 pu, which gives a bolted fault the documented pickup; a source that stays under it now costs a refusal. A plain limit of 0.1 pu was rejected: two lines that share 0.16 pu would both be idle, and every fault of their bus refused.

A breaker that has just interrupted its load is idle after three ticks without a tick current, if the bus is balanced. The pause of a saturated CT unbalances it. The other CTs' sum holds that load for a cycle, so a current
that returns in that time trips nothing until the cycle has passed.
On a double busbar only the bays of the VT's busbar count, because an empty busbar can be closed onto its fault.

## A far end without a position

A far breaker that has no position input and passes no current may be open or closed. The line may be closing onto its own fault, or the near breaker may have an end fault. A reviewer (a model) noted that neither case needs the far breaker.

| Option | Verdict |
|---|---|
| Refuse, as with a closed position | One line of code, but it loses each closure of a short line onto its fault at a site without positions |
| **The far substation withholds its signal, and sets only its lockout** | Chosen (`EndFaultGuard`). The decision is the same at both masters. The end answers `isolated`, and the row reads `on_time` |

The review's remedy needed three additions.

- The deciding tick is too early to compare the voltages, so the guard uses the newest records that the interlock has.
- The open breaker's failure stage also lists the far breaker, and has no voltages to compare. The guard remembers its verdict for 1 s, while the breaker stays idle.
- An end that has interrupted a fault never withholds, because its recloser may close it a cycle after the near one. Nor does one whose bus was dead, or whose line has a measurable charging current.

The checker took a line's decision for an end fault as a violation. It now demands that only the open breaker trips, and that its failure stage trips exactly the breakers around the fault.

## What remains

| Case | Why |
|---|---|
| An idle transformer without positions | Its ends share a substation, whose one verdict covers both breakers. Not built |
| An idle far end without a position whose last current fed a fault | Equal to the dead time of a reclose |
| The far voltage changes by 88% of the near one or more, as beside a short parallel line; or the near one by under 0.03 pu | Within the VTs' errors of a fault at the line's terminal, with no far infeed |
| A bus with under 0.1 pu of load | Equal to its own fault with that bay as the only source |
| A bus whose breaker opened under 3 ms before | Equal to a zero crossing |

Each needs a breaker that does not read open. The trip starts the breaker-failure stage that clears the fault.
