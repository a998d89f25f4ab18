# Outages make healthy CTs of one core count as a failed pair

**Found by** the recovery check of `wabp campaign --class backup_duty --substations 5 8 --runs 1 --seed 7700023`, and of seed 7700029. 0.7.0 has it too, but its campaign has no such check.

**Symptom.** No instrument has failed. A minute after the last fault a substation still has the alarm `bad_measurement`, and the zones of one bus read `bad_quality`.
Three bus faults within 0.5 s suffice, each cleared in 70 ms. A fault of that bus's transformer 3.6 s later is refused, and trips on time without them. A fault of its line still trips.
A random search with six faults near one substation found this within 40 runs.

**Cause,** traced in `CtSupervisor`:

1. A bus fault makes all CTs of its bus unverified, which freezes their load estimates. After a recent outage nearby, the estimates are not those of the intact grid.
2. `find_cancelling_pairs` compares the currents with those estimates. Outages can remove one current and reverse another, as two failed CTs would. In the reduced case one branch reads 0 against 1.4 pu, and two parallel lines 0.40 against -0.09 pu.
3. A CT leaves `paired_cts_` only if it reads its frozen estimate within 50%. The two lines then carry 0.01 + 0.13j pu against an estimate of -0.08 + 0.12j, so `has_failed_pair` holds until the load happens to match.

In both seeds a single CT remains in the pair, although the bus is balanced and all its other CTs are verified.

**Not fixed.** Releasing a single remaining CT would repair the two seeds, but not the reduced case, which keeps two. The latch exists because an outage can hide a real pair, so a change needs the sweep of [paired failures](../paired-ct-failures.md).

**Open.** `KnownViolations.OneCoreTransformerTripsSecondsAfterOverlappingBusOutages` is expected to fail.
