# A refusal's event had another id and time than its row

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** a substation dies during a fault. In 4 of 6 such faults, the pulse and the text line named a window 90 ms after the row's.
- **Cause:** the row joined two refusals, which `RefusalVerifier` queried at different times. The first was still `unconfirmed` at its query. The second's query listed both, but released only the second.
- **Fix:** a query releases every pending refusal that it lists.
- **Remains:** a refusal that is logged or verified after the event can still give the row an earlier start. The event's id then resolves to that row.
- **Test:** `simulated_history.RefusalEvent.HasTheIdOfItsRowEvenIfALaterRefusalIsVerifiedFirst`.
