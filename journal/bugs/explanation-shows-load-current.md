# `wabp explain` showed load current for a cleared or refused fault

**Found by** an independent tester (a model). The command and the live page showed 222 A for a fault of 2,018 A, and no operating element in 77 of 77 such rows.

**Cause.** These rows have no logged evidence, so `select_traced_evidence()` took the first traced tick with the most picked-up terminals. At that tick the one-cycle filter has
hardly left the load current.

**Fix.** It takes the picked-up ticks with at least 80% of the largest current, and among those the one with the most terminals and then the largest operating differential. `frame_time` gives its time, now on the page too.

**Rejected.** The largest current alone can be load beside a high-resistance fault, or a tick that lacks an end. The most terminals first gives load again if an end falls silent just after the inception.

**Tests.** `area.ExplainedCurrent.*`.
