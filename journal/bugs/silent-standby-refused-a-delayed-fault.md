# A silent standby made the holder refuse a delayed fault

**Found by** an independent tester (a model).

**Symptom.** With a trip delay of 256 ms and a dead or cut-off standby, a fault that began during an adjacent one was refused as `window_closed`.

**Cause.** The holder assumes that a silent node has refused every window up to 500 ms before the deadline. The trip delay used up 256 ms of that, and the first fault hid the zone for the rest.

**Fix.** The deferral is 500 ms plus the zone's trip delay. A standby already waited that long, except for `cleared_by_main`, which now forbids no trip and is logged at once. A substation allows for the longer of its two settings.

**Cost.** A substation's own refusal becomes final, and is listed, one trip delay later. The bound assumes that both masters have the same delay, as the closing of a window already did.

**Test.** `LongTripDelay.SilentStandbyCostsNoTripOfAFaultThatAnotherHasMasked`.
