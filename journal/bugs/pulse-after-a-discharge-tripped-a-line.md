# A pulse just after an external fault's inception tripped a long line

**Found by** 1 of 900 fresh pulses (`pulse --seed 702 --timings before onset during during steady`). The rule before that sweep's changes tripped too.

**Symptom.** A fault begins behind one end of a 140 km line at 400 kV. A pulse of 74 pu and 4.7 ms strikes that line 5.7 ms later, and it trips.

**Cause.** The interlock needs a differential in the last three ticks, and one of a fifth of the phasor 7 to 9 ticks earlier. The [earlier tuning](../far-end-confirmation.md#what-counts-as-a-lasting-differential) protected only the later instant against the line's charging current, because most of its pulses preceded the fault.
Here the line's discharge into the external fault was the earlier instant: a mean of 4.3 pu, with a steady charging current of 0.9 pu.

**Fix.** The earlier instant must also exceed five times the steady charging current. The charge of a full swing of the voltage explains three times, and samples at 1 kHz can alias the ringing.
No field was added: the error bound and the charging bound of any checkpoint together exceed that current.

| Option | Why not |
|---|---|
| The saturation bound, without the exception for an infeed at every end | It is unlimited in most of a storm. And a fault on a parallel line discharges a line without any through current |
| Five times the charging current, without a limit | A fault under about 4 pu on that line would never be persistent, so it could not trip while the ends cannot reach each other |

The bound therefore ends at the differential's own phasor, which a sinusoid exceeds for three ticks in each half wave. **What remains** is a pulse whose phasor is smaller than such a discharge and still exceeds the line's error bounds. No sweep has shown one.

**Test.** `emt.pulse_after_a_discharge` failed without the fix.
