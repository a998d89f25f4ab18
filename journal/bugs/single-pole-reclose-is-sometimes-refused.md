# A single-pole reclose onto a fault was sometimes refused

**Found by** CI, where `ProcessBusTest.BackupDutyUsesTripInputsAndLockouts` failed once in 40 repeats: the reclose tripped no breaker.

**Symptom.** ASH-BEL-1 of the breaker-and-a-half example has a permanent ground fault, and a trip delay of 256 ms. Main protection opens one pole after 70 ms, recloses 250 ms later, and then fails.
In simulation from waveforms, 3 of 160 inception times were refused as `contradictory_evidence`, as with release 0.7.0.

**Cause.** A terminal's direction and samples are changes from a reference, which is as old as the trip delay plus 64 ms. The cleared fault stayed in that history, so for 70 ms the reclose was compared with its own
current, and the ends read `reverse` or `none`. If the restraint after the closing lasted until then, the differential first operated 89 ms after the reclose, and the delay ran out after the window had closed.
The history was only corrected for a breaker with all poles open, and then with the reference of 64 to 96 ms earlier, which [may hold the fault](fault-returning-through-one-end.md).

**Fix.** Once a pole of a delayed zone has had no current for 4 ticks, its reference is 0 from its first change in the history on.

| Rejected option | Reason |
|---|---|
| Keep the whole bus section's sample from before the fault | The far ends of its healthy lines would keep the fault's through current, so their samples would show a differential |
| Keep the pole's current from before the fault | If the oldest sample holds an external fault, that would stay the reference for another delay |

**Result.** All 160 trip. Of 85 random recloses from waveforms (one or three poles, dead times of 40 to 316 ms, delays of 100 to 256 ms), 85 trip on time instead of 77, on average 17 ms after the delay instead of 21.
Zones without a trip delay are unchanged.

**Test.** `SinglePoleReclose.OntoAPermanentFaultTripsFromWaveforms`.
