# Review of the tests and checker rules that changed after 0.7.0

**Found by:** an independent reviewer (a model), by reading the changes to existing tests, the checker, the audit tool and the scenario generators. It ran no test and no mutant.

No scenario file and no seed changed. Seven changes check less than before. None of them accepts a healthy trip, a trip under a block or a fault without a report.

## Weaker

| Change | Verdict | Smallest repair |
|---|---|---|
| The audit reports a `late` row if any of its missing substations executed, instead of all | Stricter for a row that names some. A `late` row that names none was an error and now passes | In `tools/audit/rows.py`, also report an empty `missing_substations` |
| The checker judges a `late` entry by the one substation that it names | Stricter for a target. An entry that names a substation outside the decision now passes although every target executed | In `check_deadlines.cpp`, apply the rule "every target executed it" to these entries too |
| `CoverageIndex::is_superseded_by_peer` omits a master's refusal that its peer's coverage supersedes | It repeats the product's rule, with the same reasons and intervals. That is stricter for P4, since an omitted refusal reports no fault. But `healthy_refusal_count` no longer counts such refusals, so `SlowMaster.RefusesNoHealthyZoneOnACoreThatCannotDecodeEveryBlock` and `AccessLinks.UrgentFramesThatFillALinkOf10MbitPerSecondCauseNoRefusalOfAHealthyZone` pass if one master loses frames and refuses healthy zones | Count these refusals separately, and require 0 in both tests |
| `RollingChange.KeyMismatchBetweenSubstationsRaisesAnAlarmAndNeverTrips` expects `refused` instead of `late` | The new outcome is right, and the alarm and the absence of trips are still required. But no command reaches a substation, so the test passes without the check of the far end's tag. `FaultyMasterTest` still tests that check with altered records | Add a case whose keys differ only after the clocks' offset is proven, and require `forged_evidence` and no trip |
| `OutstationServer.ServesTheStateAndItsChanges` uses a `bad_quality` refusal instead of `missing_frames` | It required that event within 1.1 s. The product now waits up to 3 s for the peer's coverage, but the replacing tests allow 10 s | Advance 3 s instead of 10 s in `EventLog::wait_for_events` |
| The audit lets an area's order explain an inhibited breaker-failure stage of another area | The verdict is new and right, but the exemption is wider than the checker's: it includes the breakers of tie lines, and the verdict `shadow`. The audit also does not require what it excuses | In `may_withhold_breaker`, exclude the breakers of tie lines |
| The simulated switchyard publishes positions as double points instead of booleans | Necessary for unknown positions. But `docs/equipment.md` permits a boolean position, and the reviewer found no other test that reads a valid one | Add a `GoosePositionTest` that reads a boolean as closed and as open |

## As strict or stricter

| Change | Verdict |
|---|---|
| Expected failures use `has_known_bug()`, and two transient tests match their verdict instead of any failure | Stricter. Each accepts only its symptom |
| `KnownViolations.OneCoreBusHasNoRefusalLongAfterTheTripOfItsLine` adds nine runs, each 5 ms later | Stricter. The original seed and timing still run, and all ten accept only that refusal. The shifts keep an open bug visible |
| `SteppedClocks.RefuseNoFaultOnceALargeStepIsTrusted` and the overloaded `SlowMaster` test each accept one named P4 violation | Stricter, since both accepted any. The first has no expected-failure marker for it, and the second's loss of the holder is not in `docs/limits.md` |
| The reclose after a dead time of 20 ms became an ordinary test | Stricter, with the same scenario and seeds |
| `DelayedBus.MismatchOfASaturatedCtDoesNotDateAClearance` expects `cleared_by_main` | Accepted. Main protection clears that fault, and the checker now rejects a clearance that is dated too early |
| The checker takes no earlier clearance for a fault's report | Stricter |
| The checker derives a dead station's faults and far ends from the disconnectors | Accepted. It uses the simulated plant, not the product's reports, and a trip behind an open disconnector is a new P6 violation. A command may now omit an open breaker, which feeds no fault. That is wider than necessary at an end without a disconnector |
| The checker applies an area's order to another area's stages | Stricter. It requires what it excuses, and derives the tie lines from the topology |
| A scenario's block of a breaker-failure stage covers both directions, and a trigger on the holder follows a handover | Accepted. The first is what `wabp block` does, and the second hits the intended master |
| The recorder keeps a claim through a backward clock step | Accepted. Longer claims are stricter for P5, and the master did hold authority |
| The audit no longer excuses one master's refusal of a moving zone, and decodes the new formats | Stricter |
| `Replication.QueueOverflowIsCountedAndKeepsTheOldestEntries` appends until 1,000 entries are dropped | Accepted. The queue is larger, the time for each entry is the same, and `QueueCapacity` tests the size |
| A standby's refusal is `unconfirmed` if the holder's log ends before the fault; a substation's refusal can be an event; `late` entries name the substation | Accepted. The old expectations were the bugs, and the new ones are as exact |
| The tests of the entry queue, the rejection limiter, a chattering position and a reclose onto a bus fault | As strict, or with further assertions |
| `PsseReader.NamesTheLineAndValueOfAnError` uses `Yxn11` | Accepted. `Yzn11` is valid now, and two cases were added |
| The test of the systemd units has a bid interval of 5 ms instead of 20 ms | Accepted. The nodes now reject 20 ms. It is outside CI and has not run since |
| The GOOSE fixtures date their ticks and take an optional link probe; the command replay passes the zone's settings | As strict |
| Fixtures moved to headers, the station generator was split, and one mutant follows its line | Unchanged, including the order of the random draws |

## Repairs

Six of the weaker changes were repaired as proposed: the `late` row without a name, the `late` entry of another substation, the count of one master's refusals, the wait for an event, the boolean position, and the tie lines' breakers in `may_withhold_breaker`.
One remains: a case whose keys differ only after the offset's proof.
