# An open CT behind a wrong position tripped its line

- **Found by:** a developer (a model), while fixing [the late position](late-position-hid-an-open-ct.md).
- **Symptom:** A breaker conducted while its position read open and its only core read 0. A fault of its bus tripped the line.
- **Cause:** After 30 ms, the position alone cleared that CT. The case was thought to equal a line fault, and a test even required its trip.
  It does not: a conducting breaker gives the bus the voltage of the line's end, and an open one does not.
- **Fix:** An open one-core end sends its bus voltage. The branch trips only if that differs from the voltage which the other ends give for a healthy branch,
  in an operating phase whose current has settled. This replaces the wait. Three other causes of such a difference are excluded:

  | Cause | Exclusion |
  |---|---|
  | The pole closed less than a cycle ago | The current has not settled, or the bus voltage still changes |
  | The pole has just interrupted | The difference opposes the current |
  | Another pole is open | The common mode is removed; with one conducting phase, the most that a Z0 of 5 Z1 can couple into it |

- **Tests:** `OneCoreSwitchingTest.BusFaultThroughAnOpenCtWithAnOpenPositionTripsNothing`, `OneCoreLineTest.OpenCtThatClosesOntoABusFaultBeforeItsPositionChangesTripsNothing`,
  and `OneCoreLineTest.FaultOfAnOpenEndedLineTrips` for real faults.

On the first 400 seeds of `draw_open_position_case`, whose plans have wrong charging and zero-sequence data, and whose CTs saturate:

| Variant | Healthy trips | Line faults tripped | p50, ms |
|---|---|---|---|
| The wait of 30 ms | 5 | 161 | 31 |
| The voltages, with the coupling bounded by the phase's own difference | 0 | 130 | 28 |
| **Also by the other phases' (chosen)** | 0 | 144 | 27 |

The variants were chosen on these seeds. On 2,000 aimed cases, the fix left 4 of 61 healthy trips, so it is only partial.

**Cost:** A fault that leaves too little voltage across the open breaker is refused: a weak one, or a bolted one near a dead bus. It reads like a bus fault
behind a wrong position. An open one-core terminal's record is 17 bytes longer.
