# A bus that had tripped on time also read refused after a stall of its substation

**Found by** an independent tester (a model), who stopped a substation for 300 ms after its bus trip. The bus got a second row, `missing_frames`, 111 ms after the inception.

**Cause.** The neighbors' lines are refused while the substation is silent, and its bus with them. [Late frames](../late-records.md) disprove such a refusal only if every idle tick
from 17 ms before its window is healthy. With breakers that took 70 ms, the first of those ticks still showed the tripped fault, and the reporter of last resort holds its mismatch for another 50 ms.

**Fix.** A tick of a bus also counts if its mismatch has the start of the window that this master has decided, or is held from such a tick. The first attempt overlooked the hold, and changed nothing. A later fault has another start, and keeps the refusal.

**Cost.** None.

**Test.** `IdleRecordHistoryTest.OnlyTheDecidedBusFaultDisprovesARefusal`. The simulator's breakers are too fast to show it.
