# A holder whose commands were rejected kept authority

- **Found by** the developers (models), by reading.
- **Showed as** a zone that never tripped beside a standby that could trip it: the holder had other settings, or its commands were slower than its nominations.
- **Cause:** the comparison counted only measured paths.
- **Fix:** a bid also counts the substations that report other settings, or that answered the master's last two decisions within 60 s with `past_deadline`.
  One late decision does not count, nor one that waited for authority. An operator's handover outranks the count, because a grid change needs one to a master with newer files.
- **Cost:** 2 bytes in a bid. Authority can move by itself during a rollout.
- **Tests:** `ProtectedStatus.HolderWithOtherSettingsHandsOver`, `HolderSelection.HolderWhoseCommandsArePastTheirDeadlineHandsOver`.
