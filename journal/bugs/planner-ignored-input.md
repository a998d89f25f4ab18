# The planner ignored three kinds of input

**Found by** an independent tester (a model). Release 0.7.0 has all three.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `starts_in_shadow_mode` at the top level of plan.json gave status 0 and an armed plan | The reader skipped every unknown top-level key, because the results are there too | It knows the results' keys of every release, and refuses others | `DefaultTripDelay.AMisplacedKeyIsRejected` |
| The buses of a MATPOWER DC line without flow got no feeder, so its later current was their differential | The reader only added the flows to the loads | They get one, as from the other formats, also if the line is out of service | `MatpowerReader.GivesTheBusesOfAnIdleDcLineAFeeder` |
| `trip_delay_ms` in the override of a breaker-failure zone was deployed and had no effect | That stage has its own timer, and so has the dead-station stage | A warning names the right setting | `DefaultTripDelay.AnOverrideOfABreakerFailureZonesDelayIsReported` |

The last is not refused, because stored plans may have such an override, and they must open. Applying it would lengthen a deployed stage without anyone's decision.
