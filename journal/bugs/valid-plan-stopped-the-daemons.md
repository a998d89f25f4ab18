# A plan that passed `--verify` stopped the daemons

**Found by:** an independent tester (a model).

**Symptom:** A radial line out of service, or a port of 70000, made the masters or all nodes exit 2. So did a line whose ends moved in two revisions.

**Cause:** The planner did not validate what it wrote: here a breaker-failure zone without breakers, and an address that only had a colon.

**Fix:** Zones without breakers are left out. Each new configuration passes the daemons' validation before anything is written, and `--verify` constructs the equipment's adapters as the daemon does. Addresses must be well formed and distinct. A branch with other ends always gets new ids.

**Test:** `DeployablePlan.*` and `PlanRevision.ABranchWithOtherEndsNeverKeepsItsIds`.
