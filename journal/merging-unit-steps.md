# Steps of a merging unit's clock

## Problem

Two of 10,526 transient cases tripped a healthy line after a time step: one of just under 0.75 ms, one of nearly a cycle. The replay
only modelled the adapter, as a gap for any step over 0.75 ms, and no test showed that gap. Reading the adapter showed two real holes. It
interpolates three skipped samples, which is 3 ms at the lowest accepted rate. With a long `max_delay_ms`, it accepts a stream that is a whole cycle behind.

## Options

| Option | Result |
|---|---|
| Recognize the step in the waveforms: voltages and currents rotate alike | Rejected by reasoning. A whole cycle changes no waveform, a step during a fault's first cycle is no rotation, and a unit that carries only currents rotates no voltage |
| Always allow for 1 ms in the rule | Rejected by reasoning: every fault pays, and neither other rates nor whole cycles are covered |
| Treat every skipped count as a step | Rejected by reasoning: each lost frame would cost a cycle of protection |
| Compare the counts with the arrival times | Chosen. A loss leaves the delay unchanged, and a step changes it by its size. The rule is untouched |

Only a fall of the delay proves anything, since a queue raises it too. That suffices: a forward step lowers it, and a backward step repeats
counts. The test runs only after a skip, so jitter in a stream without losses can never invalidate it.

## The replay

The old model stepped the host together with its merging units, but hid that step from the host's monotonic clock. No host does that, and
it alone made the step of a cycle possible with the default `max_delay_ms`. Now only the units step, and the real adapter receives their counts, with
2 ms of delay, 0.3 ms of jitter and `max_delay_ms = 500`. Its validity masks the ticks of the record.

| Set, both networks, 40 simulations of seed 9001 | Cases | Healthy trips | Textbook relay |
|---|---|---|---|
| `clock_step` with 25 draws, and 40 draws aimed at 0.15 to 8 ms and a cycle, from 550 ms before the fault to 90 ms after | 2,600 | 0 | 985 |

Before the change, with the old model, 19 of the 1,600 aimed cases had a healthy trip. After it, the other 1,000 had one wrong trip of another kind. The stream became valid as local relays cleared a bus fault, and the bus tripped at 104 ms on
what the phasor filter still held. After bad quality, a faulted bus now stays bad until the last tick's currents show the mismatch too.

## A drift of a whole cycle

The 8 ms limit applied only at a start, a skip or a repetition. With a long `max_delay_ms`, a unit could still drift a whole cycle behind with
unbroken counts, which no line can see. The limit now also applies to a least delay that follows drifts of up to 1%; a queue of 0.5 s raises it by only 5 ms.
`StreamClockMonitorTest.RejectsAStreamThatHasDriftedHalfACycleBehind` shows it.

## Open

- 719 of 2,080 faults were refused: a stream is invalid for at least 200 ms, and for good while it is far off.
- One fault was neither tripped nor refused. It was in a transformer of the substation that had stepped, whose stream returned 85 ms after the inception. The replay keeps no coverage; the product now shows that time as a gap.
- A unit that pauses and continues with unbroken counts looks like a queue. It is an assumption.

## Details at 4ae4ff9c

From `docs/clocks.md` of that commit.

### Merging units

A step of a merging unit's clock makes its sample counts skip or repeat. Lost and duplicated frames do so too, but do not change
the delay from a sample's time to its arrival.

| The stream | Is invalid |
|---|---|
| Within 200 ms of a skip, its delay is 0.2 ms under the least of the second or two before | For 200 ms after the last such sample |
| Repeats a count with other values | For 200 ms |
| Is over 1 ms ahead of the host | While it is |
| Is over 8 ms late at its start, after a skip or a repetition, or by a drift | Until a sample arrives sooner |

A stream that is valid again is thus under half a cycle from the host's clock, and the lines measure the rest.

#### One unit against the others

Each `sv_id` counts as one unit. A CT whose two cores come from different units needs nothing more, since a zone must operate on either. For any
other CT, the substation bounds its unit's *skew* against the rest:

| Evidence | Bound |
|---|---|
| The streams' least delays | Their spread, plus 2 ms for unequal units |
| A steady current through a metered bus section | The angle between the unit's currents and the others', plus 2 degrees and 0.02 pu. It grows by 5 us a millisecond |

| Zone | Use of the bound |
|---|---|
| Bus | A phase does not trip while shifting one unit within its bound, plus the angle of 0.17 pu, balances it. An onset that such a shift balances counts as external |
| Line whose VT has another unit | It adds to the bound from the voltages |
| Transformer whose ends have different units | It is the bound on their misalignment |

Under load the bound is about 0.2 ms. Without load, or beside an unmetered feeder, a trip takes up to 5 ms longer, and a fault that saturates
its CTs is refused. Giving each core its own unit avoids that.
