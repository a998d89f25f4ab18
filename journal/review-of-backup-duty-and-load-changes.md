# Review of the changed tests, checker rules and safety changes since 372654c2

**Found by:** an independent reviewer (a model), by reading the changes up to 951477bf and the later changes of tests up to e0378155, and by about 110 simulations.

## Findings

Both are healthy trips within P6's assumptions as they stood, and the checker reports both.

| Case | Result |
|---|---|
| **One failed trip input.** Seed 4, 8 substations, a trip delay of 100 ms, an `ag` line fault at 500 ms without main protection, and `trip_input_stuck` at its end from 520 ms | wabp trips on time, and the breaker-failure stage executes at 650 ms, while the sound breaker is opening. The same at delays of 120 and 200 ms; at 200 the row reads `cleared_by_main`. The design knew of it, but P6 had no such exclusion, and the nearest test ends its input 20 ms before the timer is created |
| **Two faults beside a station that is only cut off.** The ring example, a dead-station delay of 250 ms, Easton cut off, `abc` on EAS-FEN from 500 ms for 198 ms, and on LIN-EAS from 700 ms for 97 ms | The stage opens all six far breakers, although the station's relays clear each fault within the delay. The phasor filter bridges a pause of 12 ms between the faults, but none of 17 ms. If they overlap, the stage trips too, and the checker takes them as one fault |

With the [first version of its fix](trip-inputs.md), 60 runs of the first case, with delays of 60 to 256 ms and faults of lines, buses and transformers, had no violation.
The second case was open at the end of the review.

## Changed tests

| Change | Verdict |
|---|---|
| Three expected failures for wrong positions assert a result on the same input | Stricter. Two of them assert a refusal |
| `BusbarTieWithoutCurrentThatReadsOpen` has other lines, and `BusbarTieThatOpened10MsBeforeAndReadsClosed` another bay | Accepted. Their former scenarios also pass with each of the four fault types: the first is refused, and the second trips the right breakers |
| A simulated disconnector has a third of a breaker's impedance | Accepted as more physical, but it is a change of workload. The former equal impedances are outside what the rule excludes. The README says so, and no scenario can now reach that case |
| `ARealTieMergesTheBusbars` expects a refusal with all phases saturated; the tests of ends follow the new state | Accepted. A trip became a refusal, and the trip is still required with one linear phase |
| The close-in fault with a trip delay | Stricter, on the same seed and events |
| The tests of the receive ring are deleted; those of urgency are rewritten | Accepted, with the removed or replaced code |
| `GridReplicaTest` expects an invalid run after a lag of 2 s instead of 200 ms | Accepted as a change of the testbed's policy. The shorter lag must now be recorded, and its misses still count |
| The known miss after a standby's gap in frames has a gap of 60 ms instead of 25, and a cut 9 ms later | A change of timing, in an expected failure. Accepted with the former case as a control, which the review asked for |
| `OverloadTest` takes a master's `late` outcome as its report, besides a refusal | Accepted, because P4 allows either. It no longer shows that a master refuses a fault whose frames it has shed |
| `many_machines_failures.toml` has 60 kills instead of 24, and default authority settings | Harder, but it lost its partitions, which no scenario for many machines now has |

## The checker

| Change | Verdict |
|---|---|
| New rules for the trip delay, the breaker-failure timeout, lockouts and the dead-station stage | They only add violations. A trip of the same breaker in the previous second satisfies the timeout's rule |
| The dead-station stage is judged apart | Nothing lost for P1, P2 or P6. A stage that stays silent is no violation if the fault has its own row, and its deadline rests on the master's word |
| A breaker-failure stage may read `shadow` for 500 ms after an adjacent zone's shadow mode | Accepted. It can hide no trip. It would hide a wrongly inhibited stage for a fault on the breaker's other side |
| A delayed zone's refusal reports a fault anywhere in its window | Accepted. It needs the same zone, and `cleared_by_main` does not count |
| A trip signal that the real network delayed gives a note | Accepted. It excuses only that breaker's stage, in the span that the delay explains. Nothing limits the number of such notes, so a result must state it |
| An outage starts at 140 ms, and a feed stall at 100 ms | Accepted: misses still count, and P5 is judged as before. Congestion by wabp's own traffic now also reads as an outage, and so excuses gaps and gives misses a cause |
| A sender's stall is no backward step | Stricter, because it keeps the first delivery |
| A peer grant that precedes all readings of an epoch does not retire it | Narrow: it needs a backward step past the epoch's selection, and overlapping terms are still found. The review asked for its test |

## Safety changes

| Change | Verdict |
|---|---|
| The bid interval grows with the lease | No way to two holders. The watchdog lease is still at most a command deadline long, and `peer_grant.pml` lets any step be postponed. The models check no timing of bids, which only simulations do |
| The watchdog sleeps | The same. It changes only when the watchdog revokes, which the model allows at any time |
| A master that is behind skips ticks | Coverage is sound. It spans gaps of 50 ms, but a change of current in a gap of over 8 ms opens a candidate for each terminal, as after loss. In 12 runs of 30 substations, with slowdowns of 10 to 20, 3% loss, and faults of 20 ms and up to 300 ohm, none of 924 faults was unreported. From a slowdown of 20, no master held authority for a second, which the checker reports under P4 |
| Shadow mode for one zone | `shadow.pml` passes, and covers the two settings and the timer of a shadow trip. No model has the copy that a rollout derives from an area's shadow mode; `MovedZoneTest` covers it |
| Trip inputs | See the findings. A block of the zone or breaker is checked when the timer starts |
| The dead-station stage | See the findings. A cut-off station was not tripped by a swing, an overload, an external fault, or reclosing with one pole or three |

## Not checked

The changes to the fault rule for positions, saturation, pulses and the trip delay, apart from their tests; the record codec and its copy in `tools/audit`; lockout outputs; the parallel simulator;
the outstation and the event report. The review ran no test suite, no mutant, no real process and no model but `shadow.pml`.
