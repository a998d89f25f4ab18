# A merging unit's clock error tripped a transformer

**Found by** an independent tester (a model). The unit of one winding was 1 ms late, and an external fault between two phases tripped the transformer.

**Cause.** `TapTracker` adopted the clock error as a phase shift, which turns the negative sequence the other way. The balanced load then
also verified the alignment.

**Fix.** If the windings have different units, the adopted angle joins the error bound, up to the units' possible skew.

**Limit.** A clock error that a phase shifter's angle cancels is not recognized.

**Cost.** Such a transformer needs a larger differential to trip. This was not measured alone.

**Test.** `TapTrackerTest.AngleThatMayBeAClockErrorStaysInTheErrorBound`. The tester's script passes with either core count.
