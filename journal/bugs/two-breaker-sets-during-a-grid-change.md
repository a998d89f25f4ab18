# Two breaker sets for one window during a grid change

**Found by:** the developers (models), in simulation.

**Symptom:** Masters with old and new files decided one bus fault with different breakers.

**Cause:** Each master took the breakers from its own files.

**Fix:** The records of a bus fault or breaker failure carry a digest of the substation's breaker set, and a master with another set refuses as `config_mismatch`. A branch with other ends gets new ids.

**Cost:** The digest is a change of the wire format. A changed bus is refused while the holder's files differ from the substation's.

**Test:** `ChangedZoneTest.OnlyTheMasterWithTheSubstationsBreakersDecides`.
