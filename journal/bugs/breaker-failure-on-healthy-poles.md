# Load on the healthy poles tripped a bus as a breaker failure

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** After single-pole clearing, stage 2 tripped the bus at a load end, or both buses of a resistive fault.
- **Cause:** A pole was healthy only if its peak stayed under 20% of the largest. At a load end the faulted pole has the smallest current.
- **Fix:** The substation takes the faulted phases from the differential of the evidence that it has just verified. Another pole counts
  only above twice the load, with an undervoltage or half the fault's peak. No local measure would do: behind a grounded transformer, all
  three poles carry the same current.
  A second tester and the campaign showed that this lost stages: a trip can precede a phase's current, and a transformer's largest pole may
  be healthy. So two named phases count as three, a lone current without voltage counts, and a trip without phases keeps the 20% test.
- **Cost:** If a weak fault spreads to another pole after the trip and only that pole sticks, there is no stage.
- **Tests:** `BreakerMonitorTest.OnlyTheFaultedPoleOfAWeakFaultFails` and `emt.plant_conditions`. In 24 cases of the new class
  `single_pole_clearing` (seed 21001), those with a healthy trip fell from 8 to 0. The transient test had hidden the bug: it ran single-pole
  cases in shadow mode, and accepted a stage while any pole conducted.
