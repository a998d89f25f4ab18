# A VT that has always been reversed hides saturation

**Found by** an independent tester (a model), in 7 of 490 transient cases.

**Symptom.** A through fault saturated a CT, and the healthy line tripped.

**Cause.** Saturation was restrained only after a terminal had located an event behind itself. A reversed VT puts that event in front. A VT
that reverses in service passes through zero and is distrusted; one that was wired so never is.

**Fix.** Directions count only while the ends' voltages prove the same polarity: from the angles in a line's checkpoints, and within the
substation for a transformer. Without that proof, every sign of saturation restrains. One reversed phase already disabled the directions,
through its residual voltage.

**Cost.** The tester's prototype restrained without any direction, and refused 10 of 422 faults instead of 4. This form changes no outcome in
4,585 injected failures. With a reversed VT in 200 aimed cases, healthy trips fell from 2 to 0, and refusals rose from 74 to 76 of 161.

**Test.** `InstrumentErrorTest.VtThatHasAlwaysBeenReversedDoesNotHideSaturation`.

**One core** needed no change. With one VT near the event reversed throughout, none of 978 runs of transient cases tripped a healthy zone or left a
fault unreported. Nearly nine in ten of their faults were refused, at a time when every bus fault was; lines are refused as `misaligned`.
`OneCoreLineTest.VtThatHasAlwaysBeenReversedTripsNoHealthyZone` covers it.
