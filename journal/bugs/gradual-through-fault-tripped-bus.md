# A through fault that grows slowly trips a healthy bus

**Found by** the developer's sweep of core failures (seed 3164). It needs no failed core.

**Symptom.** A neighboring bus's fault grew to 9 pu in 1.2 s, and both cores of one CT saturated. The bus that passed the current tripped at a mismatch of 10%.

**Cause.** The phasor element checked for saturation only after a balanced onset, and this current had none.

**Fix.** It also checks a mismatch whose increments have stayed below it for 100 ms. A first version without that time kept a sudden two-phase load of 1 pu, which equals a fault, from tripping.

**Test.** `CoreFailureReplayTest.SaturationByAGradualThroughFaultTripsNoBus`.

**Cost:** a gradual bus fault is refused while a distorted CT carries current out of the bus; [measured together](open-core-tripped-feeding-branch.md).
