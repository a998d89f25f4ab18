# A breaker-failure timer ended without a row, and ran on through a brief reclose

## A weak return

**Problem.** In mixed seed 17001800 on commit fbfddc6, another fault took the current from a stuck breaker for over 80 ms.
The current then returned weakly. The monitor sorted a returned current into "the same fault" or "load after a
reclosure", and dropped the timer for the second. An earlier fix had added a third class for a weak infeed under 0.7 pu
of voltage, which only moved the boundary: load and a weak infeed at a normal voltage are the same measurements.

**Fix.** The default is reversed. A timer ends only by an interruption, a stage, a refusal, or the window of a new fault.
A returned current that is not proven to be a fault's is refused, and so is one that is still being classified when the
trip's retention ends. The weak-infeed class is deleted.

| Option | Verdict |
|---|---|
| Let an unproven current go on in the timer as unconfirmed | A subsidence current can keep `last_confirmed_tick` recent, and load could then be confirmed and trip a bus. The refusal is latched instead |
| Refuse a forward overcurrent without a risen voltage too | That is a reclose onto a fault behind an unnoticed VT failure. The flag's 80 ms of bad quality would turn its trip into a refusal. It stays a new fault, with its own row and timer |

**Cost.** A successful reclose gets a needless refusal, and 80 ms of bad quality at that terminal, if the position never
read open and the bus was under 0.7 pu at the timeout. 200 aimed runs on 5 to 8 substations (4,566 faults, with stuck
breakers under overlapping bolted faults) gave the same outcomes before and after: 2,604 stages tripped and 16 were
refused. None of those runs showed the bug. The seed fails on fbfddc6, and passes there with only this monitor changed;
`NoTimerEndsUnreportedWhileACurrentFlows` is the test.

## A dead time of 1 or 2 ms

**Problem.** With `reclose_after_ms` of 1 or 2, all 8 test runs had false stages or unreported recloses. A pole counts as
interrupted after 3 ms without a tick current, because a sinusoid passes through zero, so the position's return to
closed looked like a bounce.

**Fix.** The trip also ends if no pole had a tick current at any tick of the open position. Two instruments then agree.
Accepting any one tick without current was rejected: a position that is wrongly open for 10 ms always contains a zero
crossing. A bounce of one tick that falls on a weak fault's zero crossing now reads as a reclose, so the fault is tripped
again and its stage comes later.
