# A fault that returned within 500 ms of a trip was not reported

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** A reclose onto a fault without position inputs, or a flashover of an open pole, had no trip, refusal or gap.
- **Cause:** Only a change of the position ended the flag `tripped`, and the rule ignores a zone with a tripped, closed terminal.
- **Fix:** A closed breaker's trip ends once its faulted poles have interrupted. An open one counts as closed when a pole conducts again
  after a cycle without current. The master takes either for a reclose, and another end's old trip no longer cancels the new candidate.
- **Cost:** If the far end has a dead bus and no open position, the second fault is refused instead of tripped.
- **Tests:** `ReturningFaultTest.*` and `emt.plant_conditions`. In 48 cases of the two new reclosing classes, unreported faults fell from
  14 to 1. That one has 0.45 pu, under the bound of its line's charging current.
