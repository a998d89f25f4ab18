# Journal

Each file here records one design decision, measurement or review: the problem, the options with their numbers, and the wrong guesses.
[bugs/](bugs) has one report for each bug, with its symptom, cause, fix and test. An entry describes the code of its time, so a later
entry may replace it, and its paths may have moved. The [manual](../README.md) and the [internals](../docs/internals) describe the present.

**Commit `0c23ef2` is the first version that did the main job:** the demo ran from start to finish. Release 0.6.0 is `ca42e91`.
[removed-patches.md](removed-patches.md) names the commit to which each deleted experiment applies.

Start with [the main job and its target](main-job-and-target.md), [handover](handover.md), [the two-core rule](two-core-rule.md) and
[where the time goes](where-the-time-goes.md).

## Goal and latency

- [main-job-and-target](main-job-and-target.md): The 15 ms count from the commanding master's last required frame, the only origin that software controls. No command waits for a disk or the peer.
- [real-schemes-handover](real-schemes-handover.md): No surveyed exclusive failover meets 15 ms, so both masters decide all the time and only the release is exclusive.
- [latency-from-inception](latency-from-inception.md): The delay over Sampled Values was the rule's bound from earlier faults, not the adapters. A weaker bound missed the goal too, and was not applied.
- [time-to-the-trip-signal](time-to-the-trip-signal.md): A line's floor is 12.5 ms with a round trip of 10 ms. A reply between the ends and a shorter impulse bound gave 13.4 / 18.6 ms (p50 / p99).
- [where-the-time-goes](where-the-time-goes.md): The whole grid on 500 machines has 93 to 95% on time beside 96 to 97% of bare probes. Its median from inception is 18.0 ms against a floor of 13.5, mostly from the real network.
- [benchmark-runs](benchmark-runs.md): Nine series on one machine, with their seeds. The host's other load decides the tails.

## Authority

- [handover](handover.md): Pushed grants with staged decisions had every fault on time through a crash, against 44.5% with an election.
- [handover-limit](handover-limit.md): After a host's loss, no exclusive successor is on time on paths over 7.5 ms. Short timers come within 0.85 ms of that limit.
- [failure-class-misses](failure-class-misses.md): Small areas needed a shrinking margin, three witnesses and relays through witnesses: 1 miss in 4,500 instead of 158.
- [delay-spikes](delay-spikes.md): Grants expired in the queue before the holder. Learning longer grants from lapses cut 44 misses to 8; adaptive leases replaced it.
- [adaptive-leases](adaptive-leases.md): The lease follows the tail of the delays and stalls, which cut 601 handovers to 79 on a noisy model.
- [speculative-handover](speculative-handover.md): Short leases, lazy adoption, a handover at each fault, and the estimator that was kept.
- [race-for-authority](race-for-authority.md): Witnesses switch to the master that announces a decision first. It lost.
- [leases-on-real-machines](leases-on-real-machines.md): A handover at each fault cut the late faults after a host's loss from 110 to 47 of 120, but cost 4 points in storms. The adaptive lease stays.
- [epoch-proof](epoch-proof.md): Witnesses send a tag for each substation once an epoch, so a command proves its epoch in 131 bytes without a signature.
- [epochs-from-the-clock](epochs-from-the-clock.md): An epoch is the master's trusted clock, so no faulty witness can inflate it.
- [epoch-falls-after-a-shared-wrong-clock](epoch-falls-after-a-shared-wrong-clock.md): A lead over the clock and a stored epoch keep epochs rising after a backward step, unless every log of the higher one is lost.
- [witness-replacement](witness-replacement.md): Leases on the witness set, with a joint quorum during a change, replace even all five witnesses without a disk or an operator.
- [duplicate-processes](duplicate-processes.md): A process that receives nothing says so in its sequence number, and receivers prefer the other one.
- [watchdog-of-a-replaced-process](watchdog-of-a-replaced-process.md): A peer grant starts at most 15 ms after its process last received, which closes three ways to two holders that Spin found.
- [watchdog-on-noisy-machines](watchdog-on-noisy-machines.md): A burst of grants, a rate limit and a long threshold lost paused decisions; the fixes cut the misses from 69 to 27 of 123 in a model. Also the handover to a quieter master.
- [tie-break](tie-break.md): Half of the substations suffice for the primary; the simple rule had two holders during a rollout.

## The fault rule

- [window-identifier](window-identifier.md): Each record repeats three checkpoints, so any single tick of a fault gives the same window.
- [two-core-rule](two-core-rule.md): A zone trips only if it operates on either core of each CT, which removes the need to infer a CT's failure.
- [collapsed-readings](collapsed-readings.md): Five healthy trips in overlapping faults were closed by widening existing bounds to collapsed readings.
- [failed-core-direction](failed-core-direction.md): Excluding a core that changes alone raised the trips during a core's failure from 98.3 to 99.5%, on that set of transient cases.
- [swing-filter](swing-filter.md): Subtracting a swing's predicted increment cut the p99 of detection during a swing from 45 to 8.6 ms.
- [time-domain-differential](time-domain-differential.md): Lifting the saturation bound while all ends feed cut the bolted faults that take over 10 ms from 47 to 7 of 318.
- [closing-onto-a-fault](closing-onto-a-fault.md): Sending the current of 2 to 4 ms earlier cut the median from 7.4 to 6.0 ms. No test of the history reaches the goal of 5.
- [plant-uncertainty](plant-uncertainty.md): Noise, open poles, charging and reactors became intervals instead of exact values, which removed four kinds of healthy trip.
- [persistence-interlock](persistence-interlock.md): Substations hold a command until the fault has outlasted a pulse of 7 ms. The next entry replaced its local count.
- [far-end-confirmation](far-end-confirmation.md): No test at one end can exclude a pulse, so the ends of a line exchange their records directly.
- [ct-accuracy-classes](ct-accuracy-classes.md): The planner refuses a CT of a measuring class, and lists those of unknown class.
- [fault-episodes](fault-episodes.md): Each fault of a delayed zone has its own window, timer and row, without a new record field.
- [sweeps-of-the-fault-rule-after-0.7.0](sweeps-of-the-fault-rule-after-0.7.0.md): 28,000 faults gave one healthy trip, one omitted far end, four faults without a row and two wrong clearances.

## CTs with one core

- [protection-supervision](protection-supervision.md): The bus's mismatch bounds each CT's error, instead of blocking on direction.
- [ct-supervision](ct-supervision.md): A branch with an unverified CT trips only if the voltages locate the fault: 7 healthy trips in 102,000 aimed cases, against 872 in 18,000.
- [branch-ct-evidence](branch-ct-evidence.md): A zero bus sum does not verify a CT. Doubting a reading until it settles cut the healthy branch trips about 15-fold.
- [paired-ct-failures](paired-ct-failures.md): Healthy trips with two failed CTs fell by about half, and refusals in small storms from 20 to about 5 in 100,000.
- [bus-leave-one-out](bus-leave-one-out.md): A bus tripped once each CT's failure was ruled out. Fresh sweeps kept finding healthy trips, and it was later deleted.
- [bus-offset-and-remanence](bus-offset-and-remanence.md): A mimic filter and a test for remanence removed thousands of that classifier's healthy trips. It was later deleted.
- [one-core-gain-errors](one-core-gain-errors.md): Modelling a failed CT as a real gain cut the healthy trips from 195 to 20 of 14,400.
- [one-core-positive-proof](one-core-positive-proof.md): A zone trips only on proof that rests on no single CT: no healthy trip in 29,703 failures, at the price of more refusals.
- [one-core-bus-faults-refused](one-core-bus-faults-refused.md): No rule can prove a bus fault with one core, so every such fault is refused.

## Stations and backup duty

- [zones-from-a-node-breaker-model](zones-from-a-node-breaker-model.md): One derivation from groups of nodes serves every layout, and leaves existing plans unchanged.
- [zones-with-several-breakers-at-an-end](zones-with-several-breakers-at-an-end.md): A terminal is an oriented CT, and a shared CT has two. Summing a bay's CTs tripped 199 of 1,008 through faults.
- [double-busbars](double-busbars.md): One check zone decides the fault. Positions propose its breakers, and currents confirm them.
- [wrong-disconnector-positions](wrong-disconnector-positions.md): A set of breakers trips only if no single wrong position input would need another set.
- [saturation-at-bays](saturation-at-bays.md): 98.5% of the faults in stations were on time, against a goal of 99.9%. Most misses follow another fault.
- [trip-delay-overshoot](trip-delay-overshoot.md): A delayed zone waits while its differential falls, and decides on persistent evidence: 2 late faults of 2,456 instead of 22 of 1,542.
- [cleared-by-main-protection](cleared-by-main-protection.md): A fault that main protection clears within the delay is logged like a refusal, and shown as an outcome of its own.
- [trip-inputs](trip-inputs.md): No measurement can verify one trip input, so the breaker-failure timer needs two, and the zone's differential.
- [lockout](lockout.md): The lockout is a latch that ends once the breaker has been closed for 3 s, and needs no storage.
- [dead-station-stage](dead-station-stage.md): The far ends exchange samples, each runs the rule, and a step of a current restarts the delay. All of them opened within 350 ms in 97.7% of the faults.
- [unknown-positions](unknown-positions.md): Selectors without a position, faults between a breaker and its CT, and isolated bays in the dead-station stage.
- [end-faults-without-a-position](end-faults-without-a-position.md): Faults between a CT and a breaker that does not read open.

## Clocks

- [line-alignment](line-alignment.md): Each line bounds its own ends' clock error from its voltages, so a wrong clock trips no healthy line.
- [clock-supervision](clock-supervision.md): A clock is distrusted only on proof, because asymmetry looks like an offset. Times are TAI minus 37 s.
- [merging-unit-steps](merging-unit-steps.md): A merging unit's step is told from lost frames by comparing sample counts with arrival times: no healthy trip in 2,600 cases.
- [backward-clock-steps](backward-clock-steps.md): Nodes discard timers, records and bounds from the future, and no fault is missed from 1.1 s after a correction.
- [staggered-steps-tripped-healthy-lines](staggered-steps-tripped-healthy-lines.md): Each node discards at its own step what it held before: no run with a healthy trip, against 27 of 200.
- [boot-clock-measures-an-outage](boot-clock-measures-an-outage.md): The boot id and boot clock reveal an outage that wrong wall clocks hide, unless a time source wrongly claims synchronization.
- [proven-offsets](proven-offsets.md): Causality proves that a line's ends are under a cycle apart, and their voltages continue that proof over any path.
- [timeouts-in-monotonic-time](timeouts-in-monotonic-time.md): Timeouts survive a clock step by running on monotonic time, and every campaign run checks the recovery.

## Refusals and the history

- [refusal-rule](refusal-rule.md): A disturbed end with missing evidence opens a candidate that a complete healthy tick cancels. The next entry replaced its locks.
- [final-refusals](final-refusals.md): A decision needs proof of when its fault did not exist, and a bound on every node's refusals. P2 then held in 4 million faults.
- [coverage-intervals](coverage-intervals.md): Logs record the intervals that they vouch for, and outages read as gaps: 3,014 refused rows instead of 21,714.
- [unconfirmed-pickups-read-as-faults](unconfirmed-pickups-read-as-faults.md): The masters' coverage supersedes a substation's refusal at query time, which removed the false rows after stalls.
- [reporter-of-last-resort](reporter-of-last-resort.md): A check of Kirchhoff's laws without the rule's bounds reports five kinds of fault that had no row.
- [proof-of-a-late-trip](proof-of-a-late-trip.md): A trip reads `late` only if one unbroken log of the target lacks it, and otherwise `unconfirmed`.
- [answers-of-an-isolated-master](answers-of-an-isolated-master.md): An isolated master raises `orders_unknown`, and shows its deferred refusals as `unconfirmed`.
- [peer-coverage](peer-coverage.md): A peer's coverage supersedes a master's refusal for lack of frames.
- [late-records](late-records.md): Late records disprove a refusal.

## Logs, orders and changes

- [log-replication](log-replication.md): Receivers pull batches by content position. A million decisions reached an empty master in under a minute.
- [log-catalog](log-catalog.md): Each log stores the names and settings behind its ids, and a node refuses the log of another plan.
- [operator-orders](operator-orders.md): Orders are signed, and the latest on each setting wins. A substation's replacement starts beside it and replays its last ticks.
- [order-quorums](order-quorums.md): Masters and substations both enforce orders, which are written to two thirds of the substations and read from a majority.
- [audit-entries-stored-before-a-test-runs](audit-entries-stored-before-a-test-runs.md): A trip test runs only once the peer or a majority of the witnesses has stored its order.
- [audit-gap-for-a-silent-master](audit-gap-for-a-silent-master.md): Each master covers its own orders, so a silent one leaves a gap in the audit until it returns with its log.
- [permanent-ids](permanent-ids.md): A registry keeps ids across revisions of a plan. Before, one added line changed 185 of 192 zone ids.
- [local-file-changes](local-file-changes.md): A new line or substation rewrites at most nine substations' files in the trials, instead of 13.
- [committed-zone-moves](committed-zone-moves.md): A zone changes its area by signed release and adopt orders, which replaced every inference from files.
- [blocks-follow-plant](blocks-follow-plant.md): Orders bind the successors of their targets, and zones have generations.
- [unmatched-plant](unmatched-plant.md): A removed id without a known successor passes its orders to all that is added in its substations.
- [rollouts-from-copied-directories](rollouts-from-copied-directories.md): A rollout reverses only what an operator reversed, and only the directory that began it may finish it.
- [reload-warm-up](reload-warm-up.md): A replacement warms up on its own readings before it takes over.
- [log-summary](log-summary.md): A derived table leads to the coverage, catalogs and orders that a query or a start needs: 1.1 times an empty log's time at 11 million entries.
- [renewed-plant-in-rollouts](renewed-plant-in-rollouts.md): One rule translates orders and reversals between the running and the planned files.
- [disturbed-revision-sequences](disturbed-revision-sequences.md): Revisions on real processes, with faults on blocked plant and with disturbed steps.

## Network and load

- [wire-format-and-clocks](wire-format-and-clocks.md): One codec walks the structs by reflection, and sequence numbers start at the start time, so replay protection needs no disk.
- [command-retransmission](command-retransmission.md): Copies of a command double their interval from 0.1 ms, capped by the path's slack.
- [frame-packing](frame-packing.md): Holding the frames that decide nothing cut 120,000 datagrams a second to about 47,000. Repeating earlier frames gained nothing.
- [record-blocks](record-blocks.md): Coded blocks of 16 ticks cut a master's traffic in a storm from 355 to 116 Mbit/s.
- [block-codec-speed](block-codec-speed.md): Decoding became three times as fast, and rounding to 0.002 pu saved 18% of the bytes.
- [urgent-records](urgent-records.md): A distance element and the ends' own differential select the urgent records: 22,100 datagrams and 68 Mbit a second.
- [urgency-under-another-fault](urgency-under-another-fault.md): Marking masked faults as urgent saved 5 of 6,400 on long paths. Not kept.
- [ingest-profile](ingest-profile.md): A receive ring nearly halved the cost of a frame, and seven small changes gained 13%. The ring was later removed.
- [master-load](master-load.md): Priorities and skipped ticks keep a busy master's deadlines.
- [sparse-frames](sparse-frames.md): A stream keeps 60 ticks a second through congestion and overload, which nearly ends the refusals of healthy zones there. One thread carries 360 substations with 200 faults a second, 99% on time.
- [two-networks](two-networks.md): Every datagram takes both networks. Duplicating only the urgent ones failed during a cut.
- [cost-of-a-tick](cost-of-a-tick.md): A quarter fewer instructions saved a tenth of a substation's time. The aim of 1.7 cores for an idle area was missed.
- [substation-memory](substation-memory.md): A static C++ runtime and smaller buffers reached 7.2 MB. Later features raised the largest substation over 10 MB, against a budget of 8.
- [fixed-capacities](fixed-capacities.md): Every fixed capacity, pages for long lists, and one counter and alarm for overflows.
- [large-station-links](large-station-links.md): A model of the access link's queue sets each record's class.

## Planning and input

- [area-partitioning](area-partitioning.md): METIS, a search over host pairs and annealing shorten the worst path by 30 to 45%, at the price of tie lines on some grids.
- [master-siting](master-siting.md): Ranking sites by the time of a handover cut the late lines of 20 substations from 23.4 to 1.4%.
- [planned-link-loads](planned-link-loads.md): Link loads come from encoding typical records, with one share fitted to three storms.
- [grid-import](grid-import.md): The readers evaluate a subset of MATLAB, fold names by Unicode, and refuse what is ambiguous.
- [psse-raw-import](psse-raw-import.md): RAW 33 and 35 are read as bus-branch cases, and agree with MATPOWER's copies within 1e-6.
- [scd-import](scd-import.md): The engineer gives names and polarities, and the SCD file every stream, index and scale. An ambiguous source is refused.
- [device-identity](device-identity.md): A revision follows devices, CT directions and overrides, and an oracle checks that independently.

## Equipment and the control room

- [phasor-estimator](phasor-estimator.md): Running integrals over exactly one cycle, with a linear DC correction, need no resampling.
- [second-core-inputs](second-core-inputs.md): Increments interpolate with the nominal sinusoid, and a dead stream delays only five ticks.
- [comtrade-sample-times](comtrade-sample-times.md): Timestamps override the sample rates only where they show a lasting step.
- [goose-trips](goose-trips.md): Test frames have their own control block, and an unknown position counts as closed.
- [monitoring](monitoring.md): The decision thread publishes one snapshot every 100 ms, and outcomes are merged when they are read.
- [protected-by-a-dry-run](protected-by-a-dry-run.md): A zone reads protected if a dry run passes the executor's own checks. That predicted all of 1,500 faults.
- [live-page-staleness](live-page-staleness.md): One poller for each area keeps the page updating twice a second beside a hung master.
- [events-in-the-text-log](events-in-the-text-log.md): A second queue feeds the text log, so events appear while the disk fails.
- [event-report](event-report.md): Substations record phasors, and send them to both masters as log entries after the disturbance.
- [iec104-outstation](iec104-outstation.md): An outstation of single points on one rate-limited thread added 0.02 ms to the mean latency under flooding clients.
- [service-units](service-units.md): Running the systemd units found four defects, among them 50 ms pauses of a polling real-time master.
- [status-of-one-master](status-of-one-master.md): The masters exchange each zone's verdict, and one of them reports a missing holder only if most substations do.
- [control-room-sweep](control-room-sweep.md): 43 random runs lost no pulse, and each of their flags is traced.

## Simulation and checking

- [promise-checker](promise-checker.md): The checker judges a record made outside the nodes. Eight exemptions proved too wide, and each now has a test of its boundary.
- [miss-stages](miss-stages.md): The stage at which a fault lost its time is derived from the record, without a trace in the product.
- [causes-of-storm-misses](causes-of-storm-misses.md): In the noisy model, 4.7 points are stalls of a line's ends and 2.8 are authority's.
- [wake-ups-on-a-masters-host](wake-ups-on-a-masters-host.md): Polling masters and backup emulator threads, chosen among 32 variants within one run. A change of the testbed only.
- [misses-in-reports](misses-in-reports.md): A miss counts as `1e9` in percentiles, so that it fails every limit in any script.
- [misses-without-an-injected-cause](misses-without-an-injected-cause.md): The mixed campaign's fall from 93 to 75% on time came from harder scenarios, not from the programs.
- [deterministic-simulator](deterministic-simulator.md): The production state machines run with a seeded clock, network and disk, and give identical output for a seed.
- [parallel-simulation](parallel-simulation.md): Rounds of one path delay run the nodes on many threads with identical output: 8 to 9 s instead of 23 to 30.
- [random-campaign](random-campaign.md): Random overlapping failures found nearly all real violations in the fault rule, not in authority or replication.
- [grid-changes-in-mixed-runs](grid-changes-in-mixed-runs.md): Grid changes in random runs found two defects of replacement, and two breaker sets under one window.
- [network-model](network-model.md): Both testbeds share one model that decides a datagram's fate when it is sent.
- [shared-queues](shared-queues.md): Access links and overloaded links have priority queues, modelled as events.
- [grid-solver](grid-solver.md): A sparse factorization of its own, shared by the three sequences, solves 16 storms in about 0.1 of a core.
- [testbed-instruments](testbed-instruments.md): Simulated CTs got two cores and a magnetizing curve, which exposed healthy trips of the one-core rule.
- [simulating-stations](simulating-stations.md): Closed switches are large admittances, and the checker derives breakers from the plant's graph instead of the plan.
- [transient-test](transient-test.md): Waveforms from ngspice test the rule on independent physics. A second network found 19 healthy trips that the first had not.
- [sweeps-of-the-fault-rule](sweeps-of-the-fault-rule.md): No healthy trip in 10,440 transient cases or 49,653 campaign faults. The goals for the median time, the withheld faults and the size of the code are missed.
- [run-time-invariants](run-time-invariants.md): All seven planted defects fire an invariant, and the checker missed three of them. The checks take 0.02% of the instructions.

## Real processes and machines

- [fault-injection](fault-injection.md): A preloaded library injects failures into the unmodified daemons, without root.
- [link-emulation](link-emulation.md): Wake-ups cost more than datagrams, so the launcher picks one of three scheduling policies by its cores.
- [emulator-stalls](emulator-stalls.md): The host stalls single cores, and the testbed multiplied that. Dedicated cores and separate queues for grants ended it.
- [testbed-cost](testbed-cost.md): An area of 120 substations needs 14 dedicated cores instead of 17. Batching system calls gained little.
- [testbed-errors](testbed-errors.md): Four false verdicts came from the testbed. Trip signals now carry their true send time.
- [simulator-feed](simulator-feed.md): Substations get steady states 32 ms ahead instead of samples, and a late feed delays measurements but never falsifies them.
- [grid-replicas](grid-replicas.md): Each area has a bit-exact replica of the grid simulator, driven by one log of inputs.
- [process-bus-storm](process-bus-storm.md): Every substation of a storm can run on Sampled Values and GOOSE, at about 120,000 frames a second.
- [many-machines](many-machines.md): Runs on 122 to 1,000 machines. Packing frames was the one large gain, and four misses in five lacked authority.
- [delay-modes-and-paired-probe](delay-modes-and-paired-probe.md): The real delay either adds to the scenario's or counts towards it, and pairs of bare datagrams give the floor of the misses.
- [real-host-failures](real-host-failures.md): Heartbeats between hosts detect real outages, which the checker judges like injected ones.
- [record-streaming](record-streaming.md): Hosts stream their records every 100 ms, so a lost host loses only its last moments.
- [valid-runs-on-noisy-machines](valid-runs-on-noisy-machines.md): Between machines, delayed trip signals are notes, and a lagging replica is an outage of its area.
- [build-time](build-time.md): One translation unit for each directory gave nearly all of the gain. Lower optimization gave little.
- [ci-duration](ci-duration.md): Lint, sanitizers and fuzzers run at idle priority beside the serial tests, which had left most cores idle.

## Independent checks and reviews

- [independent-promise-check](independent-promise-check.md): A separate script judged packet captures of real processes in ten passes, and six reviews examined the checker.
- [random-check-under-load](random-check-under-load.md): One audit tool now covers scripted and random runs. Its first random runs raised six flags.
- [review-of-changed-tests-and-checker-rules](review-of-changed-tests-and-checker-rules.md): After 0.5.0: several weakened one-core tests were repaired, and three surviving mutants are detected again.
- [review-of-the-last-changed-tests](review-of-the-last-changed-tests.md): No limit, workload or seed had changed. Three known issues lacked an expected-failure test.
- [review-of-changed-tests-after-0.6.0](review-of-changed-tests-after-0.6.0.md): Rejected two claims that no design can fix a bug, three rules of the checker and two changed tests.
- [review-of-remainders-and-changed-tests](review-of-remainders-and-changed-tests.md): Rejected four more such claims, which were then fixed, and three changes of tests.
- [review-of-backup-duty-and-load-changes](review-of-backup-duty-and-load-changes.md): Found two healthy trips: from one stuck trip input, and from the dead-station stage after two faults.
- [review-of-the-changes-before-0.7.0](review-of-the-changes-before-0.7.0.md): Accepted all changes, of which five loosen a rule of the checker.
- [load-check-of-0.7.0](load-check-of-0.7.0.md): 182 random runs with rollouts and backup duty found wrong rows, a false alarm and an early reclose trip, and no healthy trip. 7 of 2,585 faults in zones that read protected were late.
- [release-0.7.0](release-0.7.0.md): Against 0.6.0 and the first version, a storm has a quarter of the traffic, and no shorter latency. Data of 0.4.0 to 0.6.0 opens, and an upgrade interrupts protection for about 1 s.
- [review-of-changed-tests-after-0.7.0](review-of-changed-tests-after-0.7.0.md): Seven changes checked less than before, and six were repaired.
- [review-of-changed-tests-with-the-lease-trial](review-of-changed-tests-with-the-lease-trial.md): Five changes checked less than before. Four were repaired, and one is the cost of a fix.
- [review-of-claimed-impossibilities](review-of-claimed-impossibilities.md): Twelve claims that no fix exists were refuted in whole or in part, three of them healthy trips. The others are upheld or are trade-offs.
- [review-of-changed-tests-before-0.8.0](review-of-changed-tests-before-0.8.0.md): Ten changes of tests and rules were weaker, and the new recovery check excused too much.
