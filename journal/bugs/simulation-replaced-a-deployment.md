# A simulation replaced a deployment's plan and logs

**Found by** an independent tester (a model).

**Symptom.** `wabp simulate --output PLAN_DIR` replaced plan.json and both masters' logs, with exit status 0. `wabp run`
and `wabp demo` deleted a plan, its keys and its logs if it had been made in the directory of an earlier run.

**Cause.** The simulator prepared its directory with a routine of its own, which checked nothing. The launcher took its
marker file for proof that a run had written the files beside it, but `wabp plan` leaves that marker in place.

**Fix.** All three share `claim_output_directory()`, which now also reads the files: only `wabp plan` writes an
assessment into plan.json or a `plan_id` into a configuration. `wabp check` makes the same check, because it would replace
the plan's report.html. `keygen` already refused an existing file, `comtrade` writes none, and `campaign` and
`explain --comtrade` write no name that a deployment uses.

**Cost.** A simulation locks its directory, and removes an earlier run's `nodes/` from it.

**Tests.** `OutputProtection.*`.
