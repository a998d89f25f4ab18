# A fault that was masked behind a failed VT got a second window

**Found by** CI's campaign, in run 28 of `mixed`.

**Symptom.** Two violations of P2. One line was tripped 194 ms after its fault's final refusal. Another got a second decision after one in shadow mode.

**Cause.** Other faults took the voltage of both lines, so their faults drew less than the pickup for 130 and 60 ms. Both substations had taken the lasting undervoltage for a failed VT.
Behind a failed VT, only an overcurrent marked a checkpoint as one that may mask a fault. These terminals carried less than their load, so the checkpoints proved the lines free of faults, and the returning currents counted as new ones.

**Fix.** Behind a failed VT with an undervoltage, a checkpoint is also inconclusive for 1 s after any change of the terminal's current.

**Cost.** While a VT has failed, a fault that follows a refusal or a trip of its zone within a second of a disturbance is refused, unless the breakers have opened in between.

**A wrong turn.** The seed passed with g++. CI runs the campaign with clang, and two calls in the generator had two random draws as arguments, which the compilers evaluate in opposite orders. They are now
sequenced in clang's order, so CI's runs are unchanged, and g++ repeats them. Other seeds of `mixed` in this journal may have other restart times and disks since.

**Test.** `DecisionEngineTest.OwnRefusalStaysFinalWhileTheFaultIsMaskedBehindAFailedVt`.
