# Review of the tests and checker rules that changed after 0.5.0

An independent reviewer (a model) read the diffs. No mutant or campaign was run.

## One-core rule
- Repaired: several expected failures accepted silence or held the only check against a healthy trip, most were edited
  in place, a weaker test replaced `RefusesALineFault{While,Once}ItsBus...`, and the bound of 2 trips per missed bus
  fault was deleted. Each old test has its assertions again, inside the expected failure. A test beside it demands
  that nothing trips, and the exact list of refusals with their windows and reasons.
- Accepted: the sweep, workload, regression, shipped-scenario and `emt.one_core_switching` changes. Their safety
  assertions also run outside the expected failure.

## Checker
- Accepted: a terminal behind an open breaker owes no report, provided another terminal's substation and both masters
  failed. A fault between an open breaker and its CT is excused too, although that CT may carry its current.
- Accepted: both ends of a claim use one offset plus drift. This assumes that a clock step ends a claim.
- Accepted: `trip_output_failed` and `interrupted` count as executions, but not as on time. No checker test covers them.
- Accepted: `feed_stall` excuses a gap only in a run that is invalid.
- Accepted: a missing catalog is excused only after an injected disk fault, and at the end only if no log holds it.
- Narrowed ([backward-clock-steps.md](backward-clock-steps.md)): a backward clock step of under 2 s, now 1.05 s, excuses a gap of its own length plus 0.1 s. The substation sends nothing
  then and the history shows the gap, so no silence is hidden, but the loss of protection is no longer a violation.

## Elastic clock
- Weaker: no test runs `wabp run` on the host's clock, so a computation or disk wait of up to 2 s in the decision thread
  fails no real-process test. The demo's latencies are not real-time figures.
- Weaker: `HungMastersDelayNoOtherAreaForTenViewers` compares the times in the data, not the times of display.
- Stricter: `tools/sanitize.sh` rejects an invalid run.

The other changed tests and harnesses were not reviewed.
