# No Sampled Values were accepted after a leap second

**Found by** an independent tester (a model), with daemons whose `CLOCK_TAI` was 38 s ahead of UTC. Every zone had bad quality.

**Cause.** The packet socket returned the kernel's receive time in UTC, while ticks are TAI minus 37 s. Each sample was dated 1 s early.

**Fix.** It converts the time as the UDP socket does, at the cost of two clock readings a frame.

**Test.** `adapters.arrival_time_after_leap_second`. No kernel with a real offset of 38 s was tried.
