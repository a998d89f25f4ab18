# The checker counted a failed trip as on time

**Found by:** an independent reviewer (a model), with the first checker test of the verdicts `trip_output_failed` and `interrupted`.

**Symptom:** `report.json` gave a fault as `on_time`, and its breaker as tripped, although a substation had answered with one of them. `--strict` passed.
`wabp decisions` was right.

**Cause:** Both verdicts count as executions for the safety checks, and the outcome excluded only the inhibited executions.

**Fix:** Only `executed` counts towards the outcome. The fault is late, with the verdict as its `late_reason`.

**Test:** `IncompleteExecution.IsLateWithItsVerdictAsTheReason`.
