# CTs in series that saturate alike trip a line

**Found by** the random campaign (seed 1204089); an independent tester (a model) reduced it and repeated it on real processes.

**Symptom.** Two ground faults begin 3 ms apart, one beyond each end of a healthy line. The second evolves to three phases, and the line trips.

**Cause.** Both CTs of the bus that passed the current were at their knee, and saturated in the first millisecond of the new phases. Their
cores matched and the bus balanced, so the phase counted as linear with 93% of harmonics. Its threshold was then the through bound, twice the
largest increment that the same saturated CT had measured: 1.44 pu, while the other end measured increments of 8 pu.

**Fix.** A reading bounds its own error only if something other than saturation explains its distortion. That is an onset in front of the
terminal within the last cycle. Any other phase with over 10% of harmonics is blocked.

| Option | Healthy trips in 50 variations of the scenario | Detection p99 in steady state |
|---|---|---|
| Before | 6 | 6.4 ms |
| Block every distorted phase (the tester's prototype, on another set) | not run | 27.0 ms, and twice the refusals |
| Block a distorted phase that no forward onset explains (chosen) | 0 | 6.4 ms |

**Cost.** On 336 fresh transient cases (seed 9911), no further refusal; the p99 with overlapping faults rose from 27.4 to 28.0 ms. Random
pairs of evolving faults in small grids (2,400 pairs) never showed the trip, so they say nothing about the fix.

**Test.** `TwoCoreRegression.CombinedErrorsTripNoHealthyZone`. It also holds the scenarios of the long through fault and of the drifting
clock, whose causes and fixes are in [collapsed-readings.md](../collapsed-readings.md) and [line-alignment.md](../line-alignment.md).
