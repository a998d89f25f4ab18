# The planner restored an operator who had been removed

**Found by.** An independent tester (a model).

**How it showed.** After an area's last operator was deleted from `plan.json`, `wabp plan` exited 0 and wrote that
operator back. A new area also accepted `operator.key` after it had been removed, or a regenerated one.

**Cause.** An empty list was always filled from the node files, to keep operators who had been added there by hand. A
new area has no files, so it got the default key.

**Fix.** The list is filled only while `plan.json` is as the planner wrote it. Otherwise the planner refuses, and prints
the element for `operator.key`, so that this key never becomes valid again unasked. A new area gets the operators of its
substations' former area.

**Cost.** An area that has listed an operator must keep listing one.

**Test.** `AreaOperatorsTest.*`.
