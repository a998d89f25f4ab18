# Review of the last changes to tests and to the checker

A model that wrote none of these changes read each diff, and asked whether a broken promise that failed before could now pass.

| Change | Verdict |
|---|---|
| A substation's refusal of a healthy zone is excused by its own feed stall (b77bc7f9) | Looser; accepted. The stall is the testbed's, must last over 64 ms and must overlap the window. The test has a stall outside it too |
| `SelectTicksTest` expects two ticks at the highest level; a test of copies ignores sparse frames | They follow the product. Every tick must still be sent in an ordinary frame |
| A gap during a grid change is excused only in a changed zone (8d3cca96) | Stricter |
| Overlapping faults no longer add up to a dead station's delay (5f745864) | Stricter. The expected failure became a test with the same faults and four more pairs |
| The simulator has two trip inputs, and a failure affects one (c191b947) | A lighter workload; accepted, because the product now requires two and P6 assumes one failed instrument. Inputs that fail together are untested, so the manual must call for separate signals. The replaced seed 9021 was run again, and passes |
| The test of seed 8016 lost a reclose that the simulator had made by mistake | Accepted. `SharedBreaker` has a real reclose |
| A lockout is not required of a breaker that another line's recloser had closed | Looser; accepted. An open or stuck breaker is still judged |
| `cleared_by_main` counts from the end of the masked time (ea2014d7) | Looser; accepted. That time comes from the simulator's fault current, not from the product |
| A stuck breaker's stage may be in the zone of its other terminal | Looser; accepted. It must be the same breaker, and the breaker set is still checked |
| The SCD example has a second trip input (1002b1b8) | No assertion was removed |
| In a feed outage, only the first trip signal that a breaker received must be late (47d9d08e) | Looser; accepted. The breaker acts on that signal, a timely first one is still a violation, and the rule applies only between machines |
| A reclose behind a failed VT is tested without a position input (ea7beade) | Accepted. With a closed position, the same currents have a new test that expects a report. Three expected failures became plain tests with their seeds |
| A weak transformer fault is refused from 2 ms with every VT gain (dbe14a94) | As exact as before, and earlier |
| The watchdog may revoke every 200 ms instead of every second (355fc1b6) | The test follows the product's limit, and still has both sides of it |
| A pickup that only a crashed standby received is no gap (d928cdac) | Stricter: an expected failure became the assertion. A mutant guards the new rule |
| The mutation check turns invariants into alarms (99612891) | Accepted: the checker itself must still detect each mutant |
