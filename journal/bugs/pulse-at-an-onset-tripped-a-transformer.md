# A pulse just before an external fault tripped a transformer

`emt_run.py pulse --timings onset onset before` found two healthy trips in 6,400 pulses, on the set of seed 73019. Each pulse was decided, as most over 3 ms are, and an external fault 5 to 7 ms later then satisfied the interlock.
Both tripped on the rule of 4ae4ff9c too.

## The pulse was taken for a tap step

- **Cause:** The pulse stayed in the phasors of one winding's voltage and current. Together with the external fault, another ratio and angle halved the positive-sequence differential, so the tap tracker adopted them. That turned 14% of the through current into a phase without restraint.
- **Fix:** A tap acts on all phases alike, so a factor is adopted only while the differential's negative sequence is under 75% of its positive one.
- **Rejected:** Waiting a cycle before any adoption. The step of a phase shifter would then last long enough for the reporter to log it.
- **Side effect:** The tracker had also followed the first 4 ms of a weak internal fault. That fault's refusal with one core now starts 4 ms earlier.
- **Test:** `emt.pulse_taken_for_a_tap`.

## One end had not picked up

- **Cause:** The external fault drove 0.5 pu through the transformer. One end sent samples, because of the pulse. The other's phasor took 12 ms to pick up, so the through current read as a differential of one sign for six ticks. Such a run counts at any share of the phasor, above twice the pickup.
- **Fix:** Beside a closed end without samples, the run must exceed four times the pickup. A larger through current would have changed that end's phasor by the pickup.
- **Wrong guess:** that such a run is needed only if a CT shows saturation. In seed 3 of `RecloseSaturationTest`, two equal cores saturate with both signs of linearity, and their remainder of 1 pu is the only confirmation.
- **Not built:** Samples from an end whose phasor has not picked up. That removes the guess, but adds traffic beside every external fault.
- **Limit:** The bound assumes that a CT's pickup is at most the zone's.
- **Test:** `emt.pulse_weak_through_current`.
