# The random campaign and what it found

## Problem

The written scenarios each have one failure, and nearly all passed on their first run. Promises break where failures
overlap, so the evidence has to come from combinations that nobody chose.

## Design

- The generator emits the text of a scenario file, and the run parses that text. A failed seed is then reproducible by
  construction, and the reader is exercised too.
- Each run enables a random subset of 17 episode kinds, so that frequent failures do not mask the others.
- Runs are summed in seed order, which makes the result independent of the thread count. The cost is that one large
  grid holds back the output of later seeds.

## Progress

| Campaign | Faults | Failed runs |
|---|---|---|
| First | 8,625 | 9 of 64 |
| Denser storms, smaller areas | 181,265 | 130 of 1,049 |
| After the first restraint fixes (stopped early) | | 13 of about 190 |
| Areas of 7 to 14 only (stopped early) | | 6 of about 600 |
| Default sizes again | 481,166 | 18 of 2,706 |
| After more fixes to the rule and the checker | 1,003,057 | 14 of 5,620 |
| After four of those were fixed in the rule; new seeds | 1,003,448 | 6 of 5,703 |
| After one more fix; new seeds | 1,002,625 | 14 of 5,689 |
| Final refusals (final-refusals.md), a stricter checker and area-wide failures; new seeds | 1,003,401 | 7 of 5,616 |
| After fixes; new seeds | 1,002,607 | 9 of 5,705 |
| After fixes; new seeds | 1,004,069 | 6 of 5,679 |
| After fixes; new seeds | 1,002,947 | 4 of 5,794 |

The expectation was that authority and replication would fail. They did not: the only P1, P3 and P5 findings were errors
of the testbed. Nearly every real violation was in the fault rule, where faults overlap or a CT saturates.

## Bugs in the product

| Finding | Cause |
|---|---|
| P6, about 100 runs: healthy lines and transformers tripped | In the traced runs, a saturated CT beside an external fault. The saturated end read so little that it lost its overcurrent flag, or set it two ticks late; errors of unproven phases leaked into the sequence elements. |
| P2: a trip 100 to 330 ms after a refusal | A neighboring fault masked the current for a checkpoint, and its return opened a new window. |
| P2: a refusal 5 to 12 ms after inception, then a trip | A clock step made a substation flush its pending pickups, and made a master close an open window. |
| Unreported: one end had a bad clock or had just restarted | The other end read reverse, which was taken as proof of an external fault. |
| Unreported: the differential had operated | Neighbors de-energized the line with its breakers closed, which read as healthy and cancelled the refusal. |
| Unreported: a line fault at a faulted bus | The line waited for the bus to clear, without a candidate window. |
| Unreported: both masters restarted | The substation logged only earlier windows of that zone. |
| Failover took 19.5 ms in 20 substations | The masters were sited 4 to 8 ms apart, far from the witnesses. |
| Late, with a holder cut from one end | A planned handover started while a relayed command was in flight; forwarded evidence was sent only once. |
| Late, when all paths became 3 ms slower at once | The holder's lease lapsed for 9 ms. |

## Bugs in the testbed

| False finding | Cause |
|---|---|
| P3: an entry lost in a restart | The archived log included unsynced entries, which a power loss 8 ms later rightly dropped. |
| P5: two holders for up to a second | A bid built before a clock step and sent after it was converted with the new offset. |
| P1: a trip without a frame | A flood's copy of a lost frame was delivered and not recorded. The emulator had the same gap; both now share one `Flood`. |
| P2: two decisions for one fault | A clock step of 1.7 s widened the matching tolerance, and a later fault on that line took the window. The exact match is now tried first. |
| P4: a deadline counted too late | The socket of a paused master had overflowed, so it never read the earlier frame. |
| Unreported | The fault was masked within 2 ms, reclosed onto a dead bus, was the second on one line, or was placed on a line that was already opening. |
| P2: a trip after a refusal | The refusal's window began while the fault carried less than the pickup current. The first guess, that a standby's refusal should not bind the holder, explained none of the three runs and was reverted. |

## Open findings

The second campaign of a million faults had no real P2 or P6 finding and no unreported fault. The third had all three,
so one clean sample of this size does not show their absence. Its 14 seeds (commit ba65da5) are in
`docs/simulation.md`; their causes have not been established. 409150 may be an error of the checker, since it dates the
refusal before the fault. The earlier seeds below are from commit eb5a4c7 (under 300,000) and 5226fae.

| Seeds | Finding |
|---|---|
| 121209 | P6, with two failed CTs on one bus. |
| 107099, 111133 | P2: one master refused a masked fault for missing frames, and the other tripped it 76 to 170 ms later. |
| 102132, 121105 | A substation's clock drifted, a healthy line tripped repeatedly, and a fault during one such trip was unreported. |
| 110094, 323062 | A standby counted a deadline 25 ms and 0.1 ms too late. The cause is not known. |
| 106136, 304123, 309110 | A reclose onto a bus fault of 3 to 17 ms was not reported. |
| 108187, 306065, 323167 | No breaker-failure stage. In the one traced run the stuck breaker carried under 0.01 pu, which the record does not hold. |

## Lessons

- A seed reproduces only on its own build. After one change to the heartbeats and one to the rule, five of six failing
  files passed, although the causes of at least three were still there. Keep the binary, find the cause, and rerun the
  whole campaign.
- The `holder_crash` class at first passed `--strict` while `holder_pause` failed it with the same 1.1% of late
  faults. The checker excused every miss within a second of a restart. Comparing classes found that.
- All five mutants were first caught within two runs. After later changes the epoch mutant survived three runs and was
  caught in the ninth, so the check keeps its default of 50. The required-set mutant edits master and substation together, since
  either check alone prevents the trip.
