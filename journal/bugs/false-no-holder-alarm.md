# Both masters raised `no_holder` while one held authority

- **Found by** an independent tester (a model).
- **Cause:** a master copied the alarm of any one substation, such as one that receives nothing.
- **Fix:** a master raises it if most of the substations that it hears do. The substation's own alarm is still listed under its name.
- **Not a bug:** that substation's `no_holder` refusals beside a holder in the status. It refuses whenever no holder has confirmed its pickup, and its zones are listed as unprotected.
- **Test:** `ProtectedStatus.MastersReportNoHolderOnlyIfTheAreaHasNone`.
