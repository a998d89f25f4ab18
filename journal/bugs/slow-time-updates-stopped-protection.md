# A time daemon that updates seldom stopped protection

**Found by** an independent tester (a model), with a mocked `adjtimex`. It came with the detection of a dead time daemon, and was never released.

**Symptom.** With exact clocks and an update every 256 s, both masters raised `clock_fault` 126 s after each update, and nothing tripped. By default, chrony polls a server every 64 to 1,024 s.

**Cause.** The holdover began 65 s after the last update, whatever the daemon's interval.

**Fix.** The limit is also eight times the longest interval so far, and 2,048 s until the first update. An upgrade step that demanded frequent updates was dropped: an installation that follows the manual of 0.7.0 must keep protecting.

**Cost.** The death of a daemon that updates seldom is noticed that much later. `clock_unsynchronized` still shows after 65 s.

**Tests.** `ClockMonitorTest.DaemonThatLengthensItsIntervalStartsNoHoldover`. `HoldoverStartsWhenTheKernelsErrorShowsNoUpdates` keeps its limits, and now begins with one update.
