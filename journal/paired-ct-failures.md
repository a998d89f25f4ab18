# Two CTs that fail together, and faults next to a line's end

## Problem

[branch-ct-evidence.md](branch-ct-evidence.md) left two problems that seemed to pull in opposite directions.

- Fresh sweeps still tripped 4 healthy branches in 306,000 cases.
- Storms in areas of 10 to 40 substations lost 20 of 100,029 faults to refusals (`--class storm --seed 7000000`), twice the target.
  Nearly all lay within 7% of an end that fed about half of the fault, or none of it.

## Refusals

I printed the rule's terms for each refused fault. In all but one, the CT was doubted because "the fault may be behind the terminal". I
expected overlapping faults to be the cause, and switched each reason off in turn, on 19 scenarios:

| Reason removed | Still refused |
|---|---|
| The terminal has fed a fault behind it | 15 |
| Its current changed its slope without the voltage | 19 |
| A breaker of its bus has closed | 9 |
| All three | 3 |

So the main cause was lines returning to service. The doubt after a closure lasted as long as any fault followed within a cycle,
and for 128 ms more at lightly loaded CTs.

One bit stood for three reasons, and each got the loosest test, which allows a reversed CT to be saturated too. That test is needed
only for a CT that no load has tested or whose reading is distorted. The steady bit was unused for verified CTs, and now says
that neither holds. An earlier release ignores it there, and never sets it, so mixed versions fall back to the earlier rule.

| Change | Refused, of the same 20 | Missed on fresh seeds |
|---|---|---|
| Steady verified CTs get the exact test; a balanced load tests a CT | 5 | |
| The loss of a saturated, reversed CT must lag | 3 | 10 of 80,032 |
| The same test lifts slope 2; a forward inception outranks the reference for 96 ms instead of 20 | 4, with the stricter tests below | 3 of 60,028 |

The second row shows how much tuning flatters: 3 in 100,000 on the traced seeds, and 12 on others. The counts are too small to
say how much of the last row is chance.

Not built: comparing the measured source impedance with a planned one. It would separate more cases, but needs a setting that each
outage makes wrong.

## Healthy trips

Four cases showed no pattern, so `failure_sweep --paired` draws only the hardest: two CTs of one bus, mostly failing in the same
millisecond, around closures and overlapping faults.

| Change | Healthy branch trips in the 66,000 cases from 2000000 |
|---|---|
| None | 39 |
| Two sources that read no current in an undervoltage cast doubt; a feeder with a source may hide a reversal | 24 |
| Judge the phases that operate, not the largest; a tick current of zero casts doubt; those sources need no earlier load | 11 |
| A distorted CT must settle to 2% a tick instead of 4%; two tick currents that end or reverse without the voltage are a mismatch | 6, of the same 11 |

Two were plain defects. The CT check looked at the largest differential current, although saturation can restrain that phase while
a reversed CT operates another. The substation likewise looked at its largest current, which early in a weak fault is another
phase's load (case 110086723, with a single failed CT).

The checkpoints were also taken to hold the current from before the inception. They do not if it changed in the last 32 ms.

On fresh seeds, before the last change, 55,000 cases had 16 such trips, and 33,000 with `--fourier --dc-offset` had 17. That change
removed three. So the rate fell by about half, not sixfold. Every one has two failed CTs in the bus's zone. I stopped there: the rest
need a further coincidence, such as an inception in that same millisecond, and each fix so far had cost refusals.

## What failed

- Requiring 2% everywhere. A tripped zone then stopped repeating its decision while one end opened, which a test of the window identifier caught.
- Widening the exact test by the charging bound during the whole fault. It refused an open-ended long line, and bolted faults at position 0.
  It now applies only to settled faults that leave a voltage.
- Checking all phases for a cancelling CT during the ramp. With `--fourier`, faults that trip within 3 ms fell from 3,135 to 2,943 of 5,000.
  With two phases it is 3,083.
- Running that check for every terminal and tick, where it took a sixth of a simulation's time.

## A healthy trip without a failed CT

The final sweep found case 171023578, which 0.3.0 trips too. Two CTs saturated as a second, external fault began, and their errors cancelled in
the bus sum. Slope 2 was lifted because the differential current led the through current. But that current was still mostly load, so its angle
meant nothing. The margin that waveforms already had, four times the last step, now applies to every reverse end that feeds a fault.
Bolted storm faults within 3 ms are 1,215 of 1,236, against 1,214 in 0.3.0 (`protection_study storm --first-seed 600 --seeds 12 --seconds 10`).
