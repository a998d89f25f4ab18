# A refusal's event had another id and time than its row

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** a substation dies during a fault. In 4 of 6 such faults, the pulse and the text line named a window 90 ms after the row's.
- **Cause:** the row joined two refusals, which `RefusalVerifier` queried at different times. The first was still `unconfirmed` at its query. The second's query listed both, but released only the second.
- **Fix:** a query releases every pending refusal that it lists.
- **A second case:** the substation returns after 100 ms. Its `bad_quality` refusal needs no verification, and overtook the `missing_frames` before it. The master now logs the two in order, and the later waits with the earlier.
- **Remains:** another node's refusal that arrives after the event can still give the row an earlier start. The event's id then resolves to that row.
- **Tests:** `simulated_history.RefusalEvent.*`.
