# The whole grid did not start on one machine

**Found by** an independent tester (a model).

**Symptom.** `wabp run` with 1,400 substations on 32 cores failed after 45 s, with 91 of an area's 100 substations ready.

**Cause.** The machine's limit, not a hang of the product. Under `wabp-clock`, on 12 busy cores, `velmora_storm.toml` had all 16
areas protected after 1.0 s of the run's time, and 20 of 20 faults on time. Its 1.5 s took 28 s. On the host's clock the
launcher pins its processes at fixed real-time priorities, and plain substations have the lowest, so those of one
saturated core starve. That would explain 9 missing substations, but it is inferred: the starvation was observed only
with 179 nodes on one core.

**Fix.** During the start, the agent reads how long each node waits for a core. After 10 s in which some waited over half of
the time, the run ends with a message that names the limit and the remedies. It kills all nodes before it waits for any,
because the others starved a killed one for tens of seconds.

**Cost.** None for a run that starts. The whole grid in real time on one machine was not measured again.

**Tests.** `StartupMonitorTest.*`.
