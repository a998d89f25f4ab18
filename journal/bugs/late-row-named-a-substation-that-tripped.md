# A `late` row named a substation that had tripped

- **Found by** an independent tester (a model), who cut one end's outbound path 6 ms into a line fault. That end tripped, and the other withheld its trip.
- **Cause:** the outcome `late` did not say whose log proved it, so it applied to every target without an answer. A substation that the decision omits could supply that proof too.
- **Fix:** the entry names the substation in its field `master`, and a row lists only the targets with a proof. The format is unchanged. Entries that name a master, as those of 0.7.0 do, keep their answer.
  The checker and the audit now reject a `late` for any single target that executed.
- **Rejected:** a new verdict in the entry's results, which 0.7.0 could not read after a rollback.
- **A second cause:** the proof needs an incarnation that began before the window, and a master's clock that was behind dated it too early. A forward step since that reading now moves the date with it.
  An error that is slewed away is not seen, but a master trusts its clock only within milliseconds of its substations', which is less than a restart takes.
- **Not changed:** a trip whose first signal could not be sent reads `late` even if a retransmission opens the breaker, because that was not in time.
- **Tests:** `simulated_history.LateRow.*`, `UnconfirmedOutcome.IsNotLateIfAClockThatWasBehindDatedTheRestart`.
