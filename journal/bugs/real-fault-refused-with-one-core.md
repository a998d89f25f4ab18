# A real 500 kV fault was refused with one core

**Problem.** Release 0.5.0 tripped the record `line500_2019_CAG` with one core beside unmetered feeders. Release 0.6.0 refused it, although the differential exceeds its threshold from 6 ms on.

**Wrong guess:** that the interlock's wait for other events blocked the few ticks at which the one-core check clears a CT, as it did for a fault of the RTS-GMLC grid. Removing that wait fixed the latter only.

**Cause.** A trace of each condition showed the guard against a spurious current in an open pole. It uses the voltages only in phases that conduct, and took a phase as conducting only if the far end's phasor had settled to 4% a tick.
In this record the far end's current of 20 to 33 pu oscillates throughout, so at most one of the two faulted phases counted.

**Fix.** A phase also conducts if the far end carried a current at its oldest and newest checkpoints, and its samples exceed the load and the charging current for three ticks. The first version demanded every checkpoint, and failed:
3 ms after the inception, the fault's current had just cancelled the load.

The fault is 20% from the strong end, so the voltages exceed their tolerance only once the ripple has decayed. It trips about 49 ms after the inception, against 30 ms with release 0.5.0, which lacked the guard.
