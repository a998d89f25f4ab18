# With one core, every bus fault is refused

A proof of bus faults was built and then undone, because it tripped healthy buses.

## Why no proof exists

- **Found by:** a review of that proof, and `failure_sweep --paired`.
- **Symptom:** A CT that read a spurious infeed during a fault behind it tripped its bus. So did two failed CTs in one external fault: 20 of 16,815 aimed cases.
- **Cause:** A bus fault and a fault just behind CT k are at one node, so every instrument but k reads the same in both, far ends included.
  If a failed k can read anything, it can read what it would in the bus fault. A rule that trips any fault of a bus with a closed
  one-core terminal therefore trips that healthy bus too.
- **Fix:** The proof is deleted, and status lists every bus with a one-core CT. A bus whose one-core terminals are all open could still be proven;
  that rare case did not justify the code.
- **Tests:** `OneCoreBusTest`, and `PairedFailureTest.TwoOneCoreCtsThatFailInAnExternalFaultTripNoBus`. No bus tripped in 29,329 fresh cases with two failures.
- **Cost:** In 486 sweep faults without a failure, the refused bus faults rose from 134 to 224; the refused branch faults were 10 and 9.

A branch at a metered bus differs: a wrong reading must also balance the bus sum, which takes one exact value instead of any infeed.

## The undone proof

- **Found by:** the review of the cost of [the one-core fix](one-core-positive-proof.md).
- **Cause:** That fix let a failed CT read anything, and then no bus fault is provable. A failed CT multiplies its current by a gain: 0 or more, or -1.
  To read an infeed of the share a of a fault behind it, it needs the gain -a / (1 - a), which takes a reversal and a ratio error together.
- **Fix:** `BusFaultProof`. Each reading gives a convex region of primary currents. A failure is excluded if one direction separates the regions' sum from 0.
  One test thus covers every gain from 0 and the saturation of all CTs, with no onset test and no exemption for loads or parallel circuits.
- **Tests:** `BusFaultProofTest`, `CoreStatusTest.BusIsUnprotected*`, and the former expected failures, such as `emt.one_core_switching`.

## What no rule can tell

A fault on the bus and one just behind CT k are at one electrical node. Every VT, every other CT and every far end therefore read the same in both.
With a fault current F, CT k reads its branch's current I in the first case, and g (I + F) in the second. They are equal if g = I / (I + F):

| Bus fault | Gain |
|---|---|
| Terminal k does not feed it: I = 0 | 0, an open CT |
| It feeds half: I = -F / 2 | -1, a reversed CT |
| It exports a current in phase with F, or feeds F and such a current alone | Positive, a wrong ratio |

Both have a collapsed or lowered voltage and infeeds in all other CTs, so neither is proof. The CT must fail at the inception, or without load.
Release 0.5.0 accepted that risk for the first two rows. A second core on CT k alone removes it.

The refused set was wider than these rows by the bounds on saturation.

## Options

On 287 bus faults of the transient seeds 31001 and 31002.

| Variant | Tripped | Healthy trips |
|---|---|---|
| Gain errors and the reversal may be excluded in different phases | | 1 of 3,010 sweep failures: one reversed phase |
| Both in one phase; a loss of 8 times the distortion; 22 ms | 225 | 0 of 12,284 aimed failures, with gains of -1 and 0 to 5 |
| A loss of 2 times the distortion; 12 ms | | 9 of those |
| No proof if the voltage was disturbed before the mismatch | 208 | Rejected: on a weak bus, the voltage of a real fault picks up first |
| A loss of 10 times the distortion | 224 | `BusRuleTest`'s undistorted saturation after an earlier fault |
| Also a loss of 1.25 times the reading after an external disturbance | 218 | 0 |
| Also a margin of 10% on a reversal | 203 | 0. A tester (a model) had seen a DC offset take 16% of a current without distortion. A spurious current during an external fault still tripped |
| **Also no terminal with a forward direction (chosen)** | 202 | 0 |

The last row but one tripped no healthy bus in 33,854 sweep failures with overlapping faults, remanence, waveforms or mixed cores, and no zone in 10,028
transient failures with mixed cores. On fresh seeds the chosen variant tripped 139 of 223 bus faults. The simulator's buses have more loads without infeed, and
about half of their faults tripped with the second row.

**Cost.** With the second row, 5 of 737 sweep cases with two failed CTs of one bus tripped it. Both had failed within about a cycle of an external fault's inception.
