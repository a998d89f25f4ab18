# The predicted latency after a crash omitted the interlock

**Found by** the lead developer (a model), while checking which statements of the manual of 0.6.0 still hold. Release 0.7.0 has it too.

**Symptom.** In a generated area of 40 substations with its own short paths, `holder_crash_ms` was 0.57 to 1.17 ms under the simulated latency in 12 of 12 faults. The tests used paths of 2 to 8 ms, on which the handover outlasts the interlock.

**Cause.** Only `normal_ms` included the interlock's wait.

**Fix.** The crash has the same wait, counted from the standby's last frame. The four cases now differ from the simulator by at most 0.03 ms on that grid.

**Test.** `LatencyPrediction.IncludesTheInterlockThroughACrashOnShortPaths`.

An independent tester (a model) tried most of the other statements on real processes, and found none false. The rest have tests, and all are [stated again](../../docs/internals/promises.md#smaller-guarantees).
The former figures for speed are not: [the benchmarks](../../docs/internals/benchmarks.md) give today's, with each missed target.
