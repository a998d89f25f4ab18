# A fault that was cleared inside a sample gap of every end had no row

**Found by** an independent tester (a model), with a gap of 37 ms in the streams of every substation. The history read complete.

**Cause.** Coverage bridges 64 ms of invalid readings. A refusal needed some end to see the fault, and none did.

**Fix.** `UnmeasuredGapTracker` notes each terminal's latest gap. If all of a zone's terminals share one of 30 ms, and the zone was switched off in it, the masters refuse that zone as `bad_quality`.
Ending the coverage at every such gap was rejected by reasoning: a few lost frames would make the history incomplete although nothing had changed.

**Limits.** A fault that ends by itself inside the gap leaves no trace. A zone that only lost its supply in the gap is refused too.

**Test.** `UnmeasuredGapTest`.
