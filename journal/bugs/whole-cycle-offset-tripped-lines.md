# Clocks that were whole cycles apart tripped healthy lines

**Found by** an independent tester (a model).

**Symptom.** All clocks of one area moved by 16.667 ms, and bus faults then tripped its healthy tie lines, without an alarm. One substation did the same after a drift behind a detour of 15 ms.

**Cause.** A tie substation heard two masters on each side, and an even split distrusted nobody. A longer round trip counted as a possible queue, which raised the limit of the offset above a cycle.

**Fix.** The ends of a line [prove their offset](../proven-offsets.md), and the line is refused as `misaligned` without that proof. The condition of 14 ms is gone from the requirements.

**Still open.** A phase shifter's angle can cancel a clock error, and a merging unit can pause with unbroken sample counts. The proof concerns the hosts' clocks, and sees neither.

**Tests.** `ClockOffset.*`, `OffsetBoundTest.*`.
