# A substation accepted an alternate pickup, and its interlock applied the former one

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** Lower a line's `pickup_milli_pu` from 2000 to 200 in the manual's two steps. Once only the masters have the files of step 2, fault the line with 1 pu.
- **Symptom:** The area read `protected`, nothing tripped, and the row was `late`, `not_persistent`.
- **Cause:** `PersistenceInterlock` kept a copy of `settings`, while the command was verified with the settings of its hash.
- **Fix:** `permits_trip()` takes the command's settings.
- **Cost:** None.
- **Test:** `AlternateSettings.InterlockAppliesThePickupOfTheCommand`.

## A bus

A bus differential runs in the substation, which used `settings` alone. A fault between the two pickups was neither tripped nor reported until the substation had the files of step 2.
It now uses the lower pickup and slope. **Wrong guess:** that this would trip what the masters' settings forbid. The rule applies those to the bus's currents again.
The cost is that such a fault reads `refused` between the two steps, as it always did while a pickup was being raised. The test is `AlternateSettings.BusAppliesThePickupOfTheMasters`.

## Open

- Read only: `RefusalReporter::detect_suspect()` and the proof for a trip input use `settings` too, since no command tells them which settings are in force.
- Seen once each, and not traced: while only the holder has a longer trip delay or a higher pickup, a fault that main protection clears reads `late`, `past_deadline`. The standby probably logs its own decision.
