# Leads on clocks and networks

**Found by** an independent tester (a model), mostly by reading. None was run on real processes; "shown" means by the test.

| Lead | Verdict | Fix | Test |
|---|---|---|---|
| A stall between the reads of two sockets reads as a backward step | Shown: the master discarded its records | Receive times are compared within a socket. Across sockets, only a time ahead of the clock shows a step | `TwoNetworksTest.SocketThatIsReadLateIsNoBackwardStep` |
| A dead time daemon starts no holdover | Shown for the kernel's documented behavior: it raises its error by 0.5 ms a second, and reports synchronization until 16 s, which takes 9 hours | On a clock that was accurate, 65 s without an update start the holdover. Such a node now stops protecting 2 minutes after its last update, as one with an unsynchronized kernel does after 1 | `ClockMonitorTest.HoldoverStartsWhenTheKernelsErrorShowsNoUpdates` |
| `--replace` stays blocked after a backward step | [Shown](state-of-a-wrong-clock-outlasts-its-correction.md) | | |
| One of two networks loses 30 to 50% without an alarm | Shown: only 0.4 s without any datagram raised it | Three periods with 15% fewer datagrams than the other network raise it too. A single network has no such reference, and still no alarm for partial loss | `TwoNetworksTest.PartialLossOfOneNetworkRaisesItsAlarmUntilItEnds` |
| With `bid_interval_ms = 10` an area is never protected | Not shown: files with over 5 ms [are refused](accepted-timers-broke-protection.md) | | |
