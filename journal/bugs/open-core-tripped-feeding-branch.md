# An open core trips the healthy branch that feeds a bus fault

**Found by** an independent tester (a model), on the daemons over Sampled Values.

**Symptom.** One core of a bus's only infeed was open under a load of 0.1 pu. A fault of that bus tripped the line or transformer after 27 ms, and the bus had no row.

**Cause.** Under the light load both cores balanced the bus within its tolerance, so both stayed in use. A disagreement of over 1 s was taken as proof
that no fault was present. In the fault only the open core balanced the bus, and the sound one was excluded.

**Fix.** A core's lasting exclusion needs a voltage that is undisturbed now, however old the disagreement is. That is not enough for a fault that lasts or
grows slowly: a spurious infeed on a healthy bus and an open core on a faulted one give the same samples. So if the mismatch is one that a fault can draw,
and the balancing core reads no more than the other, neither is excluded. The bus is refused once and at each voltage disturbance, also during an earlier
through fault's latch, and the disagreement raises `bad_measurement`. A mismatch as old as the measurements still counts as a wiring error, unless the balancing core reads 0.

**Why the sweeps missed it.** `emt_run.py inject` fails an instrument at most 120 ms before a judged fault, and `failure_sweep` about 25 ms around an event, so neither
reached the 1 s path. Both only multiply a reading, and add no spurious current. `inject` counts a fault without a row like a refused one, within its 1% allowance.
`draw_core_failure_case` covers these, on radial and meshed grids without transformers. Its first 6,000 cases had 6 healthy trips and 77 faults without a row.

**Tests.** `CoreFailureReplayTest.CoreThatOpenedUnderLightLoadDoesNotTripTheLineThatFeedsABusFault`, the two `OpenCoreDoesNotHideABusFault` tests, and
`RandomFailuresTripNoHealthyZoneAndHideNoFault`.

**Cost:** a core that reverses or over-reads unnoticed may stay in use, and more faults are then refused. With the four other fixes from that sweep, the 1,093 zone faults of
1,500 fresh cases (seeds from 100000) went from 836 tripped, 253 refused, 3 with a healthy trip and 1 without a row to 831 tripped and 262 refused.
