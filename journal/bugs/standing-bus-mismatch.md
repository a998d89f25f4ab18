# A wrong CT polarity or ratio silences its bus

**Found by** an independent tester (a model), with `scale = -1` on both cores of one input.

**Symptom.** The bus read `protected` with no alarm, a 16 pu fault on it had no row, and `--replace` waited for ever.

**Cause.** The first measurements count as a voltage disturbance, so the mismatch was a bus fault. That was refused once, and then never ended.

**Fix.** A mismatch that outlasts 1 s at a normal voltage is a failed CT. That raises the alarm, lets each later disturbance open a window, and
widens the error bounds of the bus's branches. A real fault in the mismatch's first 2 s shares its refusal.

**Cost.** The wider bounds refuse weak faults of those branches while the mismatch lasts. This was not measured alone.

**Test.** `WrongScaleTest.ImpairsItsBusWhoseFaultIsThenRefused`.
