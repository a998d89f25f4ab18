# Large stations exceeded fixed capacities

**Found by** independent testers (models), with buses of up to the documented 64 terminals.

| Symptom | Cause | Fix | Tests |
|---|---|---|---|
| On the required 10 Mbit/s, a storm in stations with listed switches refused healthy zones, and a bus of 48 lines missed 7 of 8 faults | Every far end sent to the station in the command's class, and its own urgent traffic displaced its sparse frames | [A model of the link's queue](../large-station-links.md) sets each datagram's class | `simulation.RequiredLink.*` |
| `--replace` interrupted a substation for 0.6 ms for each terminal | The new process evaluated 450 ticks of each terminal after the old one had closed its sockets | It [warms up](../reload-warm-up.md) before that | `area.LargeStation.ReplacementReceivesFewRecordsBeforeItSends`, and the tests of replacements |
| For up to 15 s after a start, zones that trip read `missing_frames` | A dry run's result listed 32 exceptions. Beyond that, the master verified about one far end in each run | [Pages](../fixed-capacities.md), and up to 64 records in each run | `area.LargeStation.ZonesReadProtectedSoonAfterAStart`, `ZonesReadProtectedThroughoutAReplacement` |
| One breaker's block made the other zones read `orders_unknown`. One changed zone made unchanged ones read `config_mismatch` | The same 32 exceptions overflowed, as did the 128 zone hashes of a dry run | Pages | `area.LargeStation.BlockOfOneBreakerLeavesTheOtherZonesHealthy`, `OnlyTheZoneWithOtherSettingsReadsAMismatch` |
| With over 48 alternate settings, a mixture read as a mismatch | The heartbeat's list ended there | Pages | `area.LargeStation.MastersMayUseTheAlternateSettingsOfEverySecondZone` |

**Cost:** see the three entries. With over 64 exceptions, a changed verdict reaches the masters up to 50 ms later for each further page.
