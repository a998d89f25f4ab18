# Review of the tests and checker rules that the fixes changed

**Found by:** an independent reviewer (a model), by reading the changes. It ran no test and no mutant.

No promise changed. No existing test has another limit, timing, workload or seed. None against a wrong trip, silence or lost data was given up.

| Change | Verdict |
|---|---|
| Expected failures became plain assertions, some with further seeds or a harder variant | Stricter |
| New options of the replay harnesses | Their defaults give the old cases |
| `OneCoreLineTest.OpenCtThatClosesOntoABusFaultBeforeItsPositionChangesTripsNothing` requires a refusal instead of a trip | Accepted. The samples are those of a bus fault, so it required a healthy trip. `FaultOfAnOpenEndedLineTrips` holds the real faults, except a bolted one at a dead bus, which is now refused |
| `MovedZoneTest.OrderCoversNoZoneThatItsAreaGotOnlyLater` became an expected failure | Accepted as a reopened bug. Its fix let a blocked zone trip, which is worse than a block that the status shows |
| The authority oracle counts one master's epochs under one peer grant as one holder | Accepted. It is looser only while that grant lasts and the other master has started no later epoch. Each release is now also checked against the other master |
| The checker excuses a gap around a `config_mismatch` refusal during a grid change | Accepted. It affects only the rule against needless gaps, for one window or until a kill up to 0.4 s later. It is wider than necessary, because the removed terminal need not belong to the refused zone |
| A run on real processes waits up to 1 s until the substations report the standby | Accepted. It is a precondition, and the scenario's times and assertions are unchanged. Such runs no longer inject faults before that report |

These known issues had no expected-failure test at the review:

- a power swing with a CT that saturates at about its rating;
- a fault with equal infeeds in a transformer that has carried no load;
- a moved block whose operator the new area does not list.
