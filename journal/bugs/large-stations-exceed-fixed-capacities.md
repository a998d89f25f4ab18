# Large stations exceed fixed capacities

**Found by** independent testers (models), with buses of up to the documented 64 terminals.

**Open.**

| Symptom | Cause | Test (expected failure) |
|---|---|---|
| On the required 10 Mbit/s, a storm in stations with listed switches refuses healthy zones, and a bus of 48 lines missed 7 of 8 faults | A station's urgent traffic grows with its terminals, and the requirement does not | `simulation.RequiredLink.CarriesAStormOfStationsWithListedSwitches` |
| `--replace` interrupts a substation for 0.6 ms for each terminal | The new process evaluates 450 ticks of each terminal after the old one has closed its sockets | `area.LargeStation.ReplacementEvaluatesFewReadingsBeforeItSends` |

The second test counts the readings of the final snapshot. A fix that passes an earlier snapshot first must make it count only the last one.
