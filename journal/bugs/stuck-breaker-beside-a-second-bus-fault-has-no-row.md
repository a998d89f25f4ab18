# A stuck breaker beside a second bus fault has no row

**Open and not traced.** 0.7.0 has it too.

- **Found by:** a developer (a model), as the only failed run of 100 of the class `stations`.
- **Steps:** `wabp campaign --class stations --seed 8400074 --runs 1 --one-core-percent 0 --substations 5 8`. A bus fault at 438 ms has a stuck breaker, and so has a bolted fault of the neighboring station's bus 104 ms later.
- **Symptom:** The first bus trips on time, but its breaker-failure stage is neither decided nor refused. Remote backup clears the fault.
- **Expected failure:** `KnownViolations.StuckBusBreakerBesideASecondBusFaultHasARow`.
