# What proves a branch's CT

## Problem

After [ct-supervision.md](ct-supervision.md), each fresh `failure_sweep` still tripped healthy branches: 6 in 300,000 cases, beside 19 with the
measurements of an ordinary fault. That was too few to see a pattern. A temporary filter simulated only the cases with two wrong
CTs and a closure, saturation or a failure within 3 ms of the inception. It found 31 in 900,000 seeds in 70 s.

In the traced ones the voltages never located the fault away from the failed CT, and the rule tripped because the CT counted as verified.
That status meant only that the bus sum was zero. The sum is zero too when a dead bus is energized through open CTs, when two CTs in series
fail together, and when a bus fault cancels the error.

## Options

| Option | Result |
|---|---|
| Refuse every reading that fits a failed CT and that the voltages do not clear | Not built: it refuses each bolted fault at the end of a radial line. |
| Take `has_source` as proof that an end must have infeed | Not built: a remote outage, which is common in a storm, makes it wrong. |
| Such a reading counts only once it has settled, and only if nothing points behind that end (chosen) | 5 of the 40 known trips were left. |

The substation sends three spare bits: a fault may be behind the terminal, its own breaker has just closed, and no second CT could hide a
reversal. No format changed, but the versions now disagree on some first ticks, so the masters must be upgraded first.

The filtered sweep on two fresh ranges of 900,000 and 1,000,000 seeds then found 2 each, and an unfiltered one 1 in 200,000. Those and the
leftovers took separate fixes, so the rate fell about 15-fold but single cases still appear:

| Case | Cause | Fix |
|---|---|---|
| 21865152 | An open CT made its end `open` at once, while the far end's filter held the current | Unknown for a cycle after the opening |
| 21379989 | The first 0.014 pu of a recovering CT made it steady | No zero reading for a cycle |
| 21829011 | A steady CT was trusted in a transient | An unverified CT always waits for the filter |
| 22557983, 22174632 | Saturation spoiled the signature of two reversed CTs | A change of slope without the voltage casts doubt |
| 30178706 | No checkpoint held the current before the inception | A disturbed bus with two terminals waits |
| 31052911, 26845198 | A fault or an outage reversed the load, so a reversed CT read it | No verification beside an open CT |
| 26545737 | One open phase passed as steady | Any unbalanced phase counts |

Case 21658181 remains. One CT reverses at the inception of a bolted bus fault of which it feeds half, and then saturates.

## Phasors from waveforms

`--fourier` gave 266 healthy branch trips in 25,000 cases, some with saturation alone. Every test had assumed a straight ramp. A Fourier
filter's step falls to zero twice a cycle, so currents looked settled; and the voltage across an inductance has a term in the phasor's derivative, which
located faults on healthy lines. A source that reports a second harmonic is now taken to ripple, and sends a negative step.

| Step | Healthy branch trips | Bolted faults within 3 ms |
|---|---|---|
| Peak step of half a cycle, and 4 times the ends' sum as tolerance | 6 of 20,000 | |
| The same margin in the lead test of slope 2 | 0 of 30,000; 3 in 250,000 filtered seeds | 61% in the sweep |
| Trust the substation's evidence that a CT has not opened (rejected) | 4 in 400,000 filtered | 82% in the sweep |
| Trust only its evidence that a reversal would be visible | | 65% in storms |
| Direction from the superimposed energy, and only the other end's ripple as tolerance | 7 in 400,000 filtered | 75% in storms |
| The same, but a doubtful end keeps its ripple and adds its voltage's step (kept) | 0 in 600,000 filtered | 74% in storms, median 2 ms |

The seven tripped as a fault was cleared: the voltage recovered a tick before any current fell. A fresh sweep then found 41084000 in 102,000 cases, where the ripple hid
the inception behind the terminal; that doubt now lasts until the current has settled. The storm figures are from 190 bolted
faults in a temporary copy of `protection_study` with the Fourier filter. About a sixth of them wait 9 to 18 ms. Compensating the derivative
term instead of bounding it should recover that; it was not tried.

## Pickup time with the simulator's filter

| Step | Bolted storm faults within 3 ms |
|---|---|
| Wait on every reading that fits a reversal, not only under 4 pu | 97.6% of 1,235 |
| A tolerance that is narrow along the differential current, and no wait if the reversal would be visible | 99.1% of 2,425 |
| Any conducting phase rules out an open CT in a multiphase fault; direction from the change of slope | 99.3% of the same |
| The same on other seeds, after the later fixes | 98.4% of 3,073 |

The 99.3% came from the seeds that were used for tuning. Most slow faults lie within 10% of an end that feeds half, which is what two reversed CTs
give. Halving the voltage tolerance was considered and dropped: a clock error of 100 us alone takes 0.6% of the 1%.

## What it costs

A settled reading that equals a masked reversal was first refused up to 2.5% of the line. A campaign of a million faults then refused a lone
bolted probe at 2.0% (seed 3014058). That test now allows only the CTs' error, about 0.5% of the line, so a wrong impedance can defeat it.
Single branch faults that the sweep misses without a failed instrument rose from 25 in 300,000 cases to 42 in 204,000; 32 of them have saturation.

## Reclose after 20 ms

The dead time held no checkpoint, so the reclose had no window. Starting the window at the reclose tick would have given two rule versions
different identifiers. Instead the terminal gives the cleared fault's checkpoints an unbounded charging current, as a faulted bus already did.
Failed runs of `wabp campaign --class classic --strict --seed 500000 --runs 3000` fell from 57 to 23, of which 13 are bus faults and 4 are line recloses.

The refusals of `adjacent_faults` were traced and not fixed. Most are resistive faults beside a saturated CT, whose error bound exceeds
their current, or whose earlier error has removed the healthy checkpoint.
