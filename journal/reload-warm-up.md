# A replacement warms up before it takes over

## Problem

The old process passed its last 450 ticks of readings, and the new one evaluated them after the old one had closed its sockets. At 1.3 µs a reading, that took 37 ms for 64 terminals, and the snapshot had about 5 MB.

## Options

| Option | Verdict |
|---|---|
| Serialize the monitor's state | It changes with the configuration and with every release |
| An early snapshot with the readings, and a final one with the ticks since | The old process would copy 5 MB on its decision thread while it protects |
| Construct the whole substation early | Its witness, replay protection and clock supervision count from the start, which must follow the old process's last datagram |
| **Warm up only what follows the measurements, on the new process's own readings** | Chosen |

The new process first gets a *preview* from a second socket: the GOOSE inputs, one tick's records for the failed CTs, and whether the clock is trusted. It records 450 ticks, evaluates them in a `MeasurementState`, and
then follows 10 ticks behind until the old process stops. The final snapshot has no readings, and the records of 48 ticks instead of 128. A process of 0.7.0 has no such socket, so its replacement starts cold, as it did before.

A running process no longer records its readings, which saves the packing of each tick, and 450 × about 170 bytes for each terminal. A terminal that a revision adds now warms up on its real readings.

## Cost

A reload takes 0.45 s longer, during which the old process protects. If that process stalls for over 10 ms between its last tick and its snapshot, the excess ticks get no records; the limit was 40 ms.

## Results

Real processes on three cores of a machine whose load average was over 70, with a hub of 64 terminals. Twelve reloads each met a fault, at offsets 4 ms apart.

| | Faults at a takeover, ms from inception | The faults before them |
|---|---|---|
| 0.7.0, as its tester measured it | Five or six at 29 to 47 | About 8 |
| Now, four runs | 8 to 13, except one at 16 and one at 15 | 8 to 13, and one late |

A preloaded library timed eleven takeovers, in ms after the old process's last wait: the snapshot was sent after 0.9 to 1.6, the new socket bound after 2.4 to 3.7, and the new loop waited first after 3.7 to 6.0.
Eleven more took 3.9 to 6.2. The aim is 5 ms, and no idle machine was measured. With 192 terminals, the testbed could not start its ten nodes on those three cores.
 What remains is the snapshot's records, the last 10 ticks of the warm-up, and the construction of the log's threads and of the areas' state.
