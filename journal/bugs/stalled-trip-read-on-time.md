# A stalled substation tripped late, and the row read `on_time`

**Found by** an independent tester (a model), who stopped a substation for 300 ms after the first trip signal of a bus. The other
signals left 303 ms into a window of 90 ms, and the history showed `on_time` with 0.3 ms.

**Cause.** One clock reading served a batch of datagrams, or a whole timer call. It was compared with the deadline and logged, and the
clock was not read again.

**Fix.** The executor reads the clock when it takes up a command, before each signal, and after the last. Once the deadline or the window
has passed, it withholds the remaining signals, and its verdict is `interrupted`. The fault is then reported `late`.
A stall between a reading and the system call still delays that one signal, but the record is now true.

**Not built.** A timer signal at the deadline [could invalidate that send](../review-of-claimed-impossibilities.md), unless the stall is inside the kernel. The stall must begin within the microseconds
in which the frame is encoded. Against that stand two system calls on every trip, and a timer that the testbed's elastic clock would have to scale, or a stalled host would cancel timely trips.

**Cost.** Two clock readings for each command and one for each breaker.

**Test.** `TripOutputTest.StallAfterTheFirstSignalWithholdsTheOthersAndIsLate`.
