# A single-pole reclose onto a fault is sometimes refused

**Found by** CI, where `ProcessBusTest.BackupDutyUsesTripInputsAndLockouts` failed once: the reclose tripped no breaker.

**Symptom.** ASH-BEL-1 of the breaker-and-a-half example has a permanent ground fault, and a trip delay of 256 ms. Main protection opens one pole after 70 ms, recloses 250 ms later, and then fails.
The test failed in 1 of 40 repeats on real processes, whose inception angle follows the host's clock.

In simulation from waveforms, with the seed `n` and the inception at `100 + n` ms for `n` from 0 to 159, the reclose is refused as `contradictory_evidence` for 14, 26 and 82. Release 0.7.0 refuses the same three.
The real failures' records were not kept, so that they have this cause is inferred from the symptom and the rate.

**Open and not traced.** Until it is fixed, that test fails about once in 40 runs. `SinglePoleReclose.OntoAPermanentFaultTripsFromWaveforms` is expected to fail.
