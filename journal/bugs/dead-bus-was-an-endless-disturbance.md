# A switched-off bus kept its area disturbed for ever

- **Found by** an independent tester (a model), who opened the only line of a radial substation.
- **Symptom:** 10 of 10 stalls of 8 ms caused a handover, and each master wrote a coverage entry every second. A blown VT fuse did the same.
- **Cause:** the area counted as disturbed whenever a zone was evaluated. A zone with an undervoltage is evaluated at each record, and so is one that no checkpoint proves fault-free.
- **Fix:** an evaluation counts only within a second of the area's latest pickup. The zones are evaluated as before.
- **Measured** in simulation, as the coverage entries of both masters from 20 to 40 s after the event, with one and two cores: 13 without an event, and 13 to 15 with a dead bus, an open end,
  a blown fuse, an open or reversed CT, or a trip input that chatters four times a second.
- **On real processes:** 12 entries in 30 s and no handover in three runs, as without the dead bus. A fourth run, on an overloaded host, had 46 entries. Its log was not kept; a stall that breaks a run of frames would explain it.
- **For a simulated hour,** with `bench/log/growth_benchmark.py CONDITION --seed 4104`: 5 substations and 327 stalls of the holder for 8 ms. No run had a handover or a violation.

  | Condition | Coverage entries | Other entries | A master's log | At that rate, a year |
  |---|---|---|---|---|
  | None | 130 | 12 | 65 KB | 0.6 GB |
  | A dead bus, a blown fuse, and one substation's positions wrong once a second | 132 | 15,877 | 1.7 MB | 15 GB |
  | A substation's measurements drop out once a second | 15,014 | 12 | 3.5 MB | 30 GB |

  With 120 substations, each dropout adds two entries of 1 KB, so the last row would be about 100 GB. That was calculated, not measured.
- **Cost:** a fault that begins in such an area now meets the idle failure timeout, as in any quiet area.
- **Tests:** `simulation.Area/LastingCondition.*`, and `RecentDisturbance.*` for the handover that must remain.
