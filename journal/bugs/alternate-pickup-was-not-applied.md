# A substation accepted an alternate pickup, and its interlock applied the former one

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** Lower a line's `pickup_milli_pu` from 2000 to 200 in the manual's two steps. Once only the masters have the files of step 2, fault the line with 1 pu.
- **Symptom:** The area read `protected`, nothing tripped, and the row was `late`, `not_persistent`.
- **Cause:** `PersistenceInterlock` kept a copy of `settings`, while the command was verified with the settings of its hash.
- **Fix:** `permits_trip()` takes the command's settings.
- **Cost:** None.
- **Test:** `AlternateSettings.InterlockAppliesThePickupOfTheCommand`.

## Open

- A bus differential runs in the substation, with `settings` (`find_bus_settings()`). A fault between the two pickups is neither tripped nor reported until the substation has the files of step 2. Using the lower pickup was rejected: it would trip, from step 1 on, what the masters' settings forbid. A fix needs a verdict for each pickup in the record. Expected failure: `AlternateSettings.BusAppliesThePickupOfTheMasters`.
- Read only: `RefusalReporter::detect_suspect()` and the proof for a trip input use `settings` too, since no command tells them which settings are in force.
- Seen once each, and not traced: while only the holder has a longer trip delay or a higher pickup, a fault that main protection clears reads `late`, `past_deadline`. The standby probably logs its own decision.
