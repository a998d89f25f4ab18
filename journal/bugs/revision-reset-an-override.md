# A revision reset a zone's pickup or trip delay

**Found by:** an independent tester (a model).

**Symptom:** Renaming the first busbar of a double busbar reset its zone's pickup and delay, so it no longer waited for its main protection. A new section or isolator could do the same.
`--trip-delay-ms` replaced a zone's own delay if that equaled the former default.

**Cause:** An override followed the zone id of the bus that sorted first by name, and stayed on that bus's empty zone when another one did. The plan did not record whether an override gave a delay.

**Fix:** A zone keeps its main bus where the layout allows that, and [inherits the override](../device-identity.md#overrides) of each zone that had its plant. Joined zones with different settings are refused. A delay that an override gives stays its own.
An entry that 0.7.0 has already left on such a bus gives a warning. Applying it at the upgrade would change the settings of a running zone in one step.

**Cost:** That refusal. plan.json may have the new key `sort_index` in a bus.

**Tests:** `DeviceIdentity.*`, `revision_oracle`.
