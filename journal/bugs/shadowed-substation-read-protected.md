# A substation in shadow mode read protected

- **Found by** an independent tester (a model), with `starts_in_shadow_mode` set at the substations alone. Every fault was inhibited.
- **Cause:** the list of unprotected zones read only the master's own mode.
- **Fix:** it also reads each substation's `shadow_mode` alarm.
- **Test:** `ProtectedStatus.SubstationThatStartsInShadowModeIsUnprotected`.
