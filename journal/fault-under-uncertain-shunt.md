# A fault under a quarter of a line's uncertain shunt current has no row

**Found by** a review of the promises, which excluded it without a proof.

**Cause.** `has_active_mismatch` reports an active current only above 25% of the shunt bound. That exceeds the documented pickup
from about 230 Mvar of switchable reactors on a line.

**No proof exists for a quarter.** A healthy shunt current I reads as an active current of I sin(e) if the angle of its voltage is wrong by e. Class 3P VTs
and 5P CTs give 3 degrees, or 5% of I. Only that much is undetectable. The rest is the rule's: a record has only the angle of the line's midpoint,
and under load a reactor at an end is up to 15 degrees from it.

**Open.** The share could follow the load angle. It must also allow for the coupling to an open pole, which a checkpoint does not show. This was not tried.

**Test.** `WeakFaultTest.FaultUnderAQuarterOfTheUncertainShuntCurrentIsReported`, an expected failure.
