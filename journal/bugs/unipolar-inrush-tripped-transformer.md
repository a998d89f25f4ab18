# Inrush without a second harmonic tripped a transformer

**Found by** an independent tester (a model), when one pole closed on a back-fed limb, and when a line reclosed onto a fault beside two dead transformers.

**Cause.** The core stayed saturated for a whole cycle. Its current was then an offset sinusoid with 3% of second harmonic, and the bound assumes 7%.

**Fix.** Such a current never changes its sign, so its fundamental is at most 0.8 times its mean. The inrush bound is at least 0.9 times the
compensated DC component.

**Cost.** A fully offset fault that has not tripped in its first cycle waits until a quarter of its offset has decayed. See
[undeclared-shunt-tripped-line.md](undeclared-shunt-tripped-line.md) for the transient cases.

**Open.** The inrush bound also restrains a fault of the transformer that draws the inrush, so that fault can be refused.
`DeepSaturationTest.FaultDuringTheTransformersOwnInrushTrips` is expected to fail.

**Test.** `DeepSaturationTest`. Both of the tester's scripts pass.
