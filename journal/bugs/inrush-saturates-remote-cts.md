# Inrush saturates the CTs of another substation and trips its bus

**Found by** an independent tester (a model), in 1 of about 55 random energizations.

**Symptom.** 114 ms after a transformer was energized, the healthy bus at the far end of its line tripped.

**Cause.** Inrush is unipolar, so 4.5 pu take a core with a knee of 32 pu into saturation within six cycles. It repeats in each cycle, so it
has no increment, and it is no overcurrent. The CTs therefore counted as linear, and the start of saturation as an internal onset, which ended
the external latch. A line's latch simply expired.

**Fix.** A second harmonic that outlasts a cycle marks a current as unipolar. While one passes through, the bus and the terminal hold their
external latches, and no onset ends them.

**Cost.** A fault during inrush waits until the CTs that it distorts have settled, about 30 ms. A second tester (a model) showed
that a load with 8% of second harmonic held the latch for good: a bolted bus fault took 42 ms, and one under five times that load was refused.
A higher threshold would miss inrush under heavy load. A current is now unipolar only if it has had a DC component, before the last cycle and within 10 s,
because a saturated core no longer reads one. Such a load still holds the latch for 10 s after each step of its current.

**Tests.** `InrushSaturationTest`, `SecondHarmonicLoadTest`.
