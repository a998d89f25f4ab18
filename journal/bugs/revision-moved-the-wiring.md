# A revision reversed a CT, or exchanged inputs and trip outputs

**Found by:** an independent tester (a model), in three ways. Reading the code found the feeder, the removed device and the derived infeed.

**Symptom:** Each with exit status 0:

- Renumbering CB1 to CB3 as CB2 to CB4 negated one CT's scale, and a through fault tripped a healthy line and a healthy bus.
- Renaming a busbar exchanged the position inputs of the two selectors of its bays.
- A breaker that was renamed while a line joined its node lost its CT input and trip output, or got another breaker's.
- A feeder's CT kept its scale when its node gained or lost a line, although its positive direction turns then.
- The inputs of a removed device went to the device that took its name.
- Renaming a bus moved its derived infeed, and so added and removed feeders.

**Cause:** The planner found a device's former self by its new name (polarity), by its index at a terminal (disconnectors), or by a terminal id, which a changed node renews (inputs).

**Fix:** One `WiringMatcher` follows each device by its [permanent id](../device-identity.md), and compares the nodes on both sides of a CT. A revision that leaves the direction of a wired CT unknown is refused,
and so is a bus or switch that takes exactly another's connections without a `--rename`.

**Cost:** Those refusals. plan.json has the new key `ids.disconnectors`.

**Tests:** `DeviceIdentity.*`, `revision_oracle`.
