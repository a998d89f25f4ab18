# A trip on a link without a carrier read `on_time`

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** Within 1 s of another link event on the host, the trip link lost its carrier. The area read protected, and a trip 0.3 s later read `on_time`.
- **Cause:** The driver read `IFF_RUNNING`, which the kernel updates at most once a second. A veth pair is exempt from that, so no test saw it.
- **Fix:** `CarrierMonitor` also polls `ETHTOOL_GLINK` every 10 ms, on a thread of its own.
- **Rejected, by reasoning:** The same query after each send, or `IFF_LOWER_UP` by netlink: both can wait for the kernel's lock of the network configuration, between the trips of two breakers. `PACKET_QDISC_BYPASS`: it hides the trips from a local capture, and says nothing between repetitions. The files in `/sys`: they can belong to another network namespace.
- **Limits:** A trip within 10 ms of the loss still reads `on_time`. No physical card was tried. On recent kernels the query also updates `IFF_RUNNING`.
- **The tester's script** now calls its run invalid, because it requires a stale `IFF_RUNNING`, which the query updates. The promise holds: without that guard the area reads degraded and the row `late`, `trip_output_failed`, after a spare port's event and after a flap. 0.7.0 fails both on the same kernel.
- **Cost:** One thread with 100 wake-ups a second, in a substation that publishes GOOSE.
- **Test:** `PacketSocketTest.TripOutputFailsAtOnceAfterALinkFlap`.
