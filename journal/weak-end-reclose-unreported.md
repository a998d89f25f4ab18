# A weak end's reclosure onto a cable fault has no row

Open. An independent tester (a model) found it with the daemons and a time-domain network.

Symptom: the fault has neither a trip nor a refusal, and the history says that it is complete (RULE2, TIME1, HIST2).

Steps, at 220 kV and 60 Hz, in per unit of 100 MVA, with two cores and positions that lag by 5 ms:

1. AB is a 50 km cable (0.002 + j0.015, susceptance 1.5, declared) with a 54 Mvar reactor at each end. BC is a 250 km
   line (0.0175 + j0.175, susceptance 0.35) with 13 Mvar at each end.
2. A has a source of 1.03 behind j0.03, and C one of 1.0224 at -12.1 degrees behind j0.4. The loads at A, B and C are
   0.3, 0.3 and 0.8.
3. At 85.1 ms, ground phase B of the cable at its end B through 0.001. AB trips. Open end A at 155.8 ms, and end B at
   162.5 ms.
4. Close end B from 771 to 861 ms. The differential current is 1.5 pu, and AB has no second row.

If the breaker stays closed, a row starts 130 to 150 ms after the reclosure. The control case has j0.03 at C and a
40 km BC without reactors.

Cause, from the tester's reading of the code: the charging bound in `src/protection/differential.cpp` also applies to
the reporting characteristic in `fault_rule.cpp`. The fallback, `has_active_mismatch()` in `weak_fault.cpp`, needs
active current and an end with a normal voltage. Nothing uses the lost voltage as evidence.

No fix has been tried.
