# A weak fault just after a line's far end opens has no row

Open. An independent tester (a model) found it with the daemons and a time-domain network.

Symptom: the fault has neither a trip nor a refusal, and the history says that it is complete (RULE2, TIME1, HIST2).

Steps, at 220 kV and 50 Hz, in per unit of 100 MVA, with two cores and no position inputs:

1. AB is a 250 km line (0.0175 + j0.175) with an 11 Mvar reactor at each end. Its susceptance of 0.35 is not declared.
   BC is a 40 km line. The only source is 1.03 behind j0.03 at A, and there is no load.
2. Open AB at B at 160 ms, which de-energizes B.
3. At 210 ms, ground phase A in the middle of AB through 1 pu.
4. Open AB at A at 280 ms. AB has no row.

If the fault stays, a row starts 90 ms late. The control case leaves out step 2.

Cause, from the tester's reading of the code: the current is under the bound for unknown charging in
`src/protection/differential.cpp`. Probably `measure_mismatch()` in `weak_fault.cpp` finds no normal checkpoint after
the far end opens; that part is not confirmed.

No fix has been tried.
