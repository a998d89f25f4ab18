# Repeating an exchange of names moved a block to the parallel circuit

**Found by:** an independent tester (a model).

**Symptom:** A finished `wabp plan --rename North South --rename South North` was run again. It exited with 0, and the blocked circuit tripped.

**Cause:** A rename was applied whenever both names existed.

**Fix:** Such a rename is [compared with the element's connections and data](../device-identity.md#renames), and refused if they fit only the unchanged name. Where they do not decide, it is refused if the last revision with renames had it too.

**Cost:** Exchanging the names of identical circuits back takes two revisions. plan.json has the new key `ids.last_renames`.

**Tests:** `DeviceIdentity.AnExchangeOfNamesDoesNotTakeEffectTwice`, `.IdenticalCircuitsExchangeTheirNamesOnce`, `revision_oracle`.
