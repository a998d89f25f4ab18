# `wabp explain` shows load current for a cleared or refused fault

**Found by** an independent tester (a model). The command and the live page showed 222 A for a fault of 2,018 A, and no operating element in 77 of 77 such rows.

**Cause.** These rows have no logged evidence, so `select_traced_evidence()` takes the first traced tick with the most picked-up terminals. At that tick the one-cycle filter has
hardly left the load current.

**Open.** It should show the fault's strongest tick, and its time.

**Test** (expected failure). `area.ExplainedCurrent.ClearedOrRefusedFaultShowsItsFaultCurrent`.
