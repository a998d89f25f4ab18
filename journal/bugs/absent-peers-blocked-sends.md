# Powered-off hosts blocked a master's sends

**Found by** an independent tester (a model).

**Symptom.** With Debian's default `wmem_max` and no capabilities, four powered-off hosts on the masters' subnet left the
area without a holder half of the time.

**Cause.** Linux queues a datagram for up to 3 s while it resolves the destination's link-layer address, and charges the
sending socket. All peers shared one buffer of 416 KiB, so bids and commands then failed with `EAGAIN`.

**Fix.** On `EAGAIN` the transport opens a fresh sending socket on the same address with `SO_REUSEPORT`, and sends again
at once. A filter delivers all received datagrams to the first socket. The kernel's queues for each neighbor and device
still bound the memory. A sysctl file would have helped only packaged installations, and only up to some number of absent
hosts. A socket for each peer would have added hundreds of descriptors to each takeover.

**Cost.** About ten system calls each time the buffer fills, and none otherwise. The receive buffer is still limited by
`rmem_max`; docs/installation.md gives the setting.

**Test.** `UnreadyNetworkTest.AbsentPeersBlockNoDatagramToAnother`.
