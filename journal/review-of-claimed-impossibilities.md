# Review of the claims that no fix exists

By an independent reviewer (a model), at e5a5b4db. It wrote none of the code or the arguments.

A claim is *upheld* if two situations give a node the same inputs and refusing both is worse, or if a physical bound applies. It is *refuted* if the product's present inputs allow a fix.
It is a *trade-off* if a fix exists and costs something else. A healthy trip is worse than a refusal, and a refusal is better than silence.

**No remedy below was built.** Their costs and sizes are estimates from the code. Only the [three experiments](#experiments) were run.

## Refuted, worst first

### An end fault trips a healthy line's far end

[The claim](end-faults-without-a-position.md#what-remains): without a position or a charging current at the far end, an end fault equals a closure onto a fault with that end open.
The readings are equal, but both cases need the same action. A far end that feeds nothing, and whose voltage changes less than the near one, is either open already or separated from the fault.

That option was rejected because two masters could choose different breakers. The decision need not change: the far substation can withhold its own signal and keep its lockout,
as `find_far_end_verdict` in `command_executor.cpp` does for a breaker-failure stage. The voltage test is in `end_fault.cpp`.

**Cost.** No fault is refused or delayed. The row still names the line, and the checker must accept the withheld breaker. **Size.** Under 2 hours.

Where both voltages change equally, the readings are those of a fault at the line's terminal. There it is a trade-off: the far end could wait until it feeds the fault, which takes one more breaker time.

### An end fault trips a lightly loaded bus

[The claim](bugs/end-fault-tripped-healthy-plant.md): with under 0.4 pu of load, the readings equal a bus fault whose only source is that bay.
Any measurable load while that bay was idle proves another source. The 0.4 pu only ensures that this source would reach the pickup, so the limit accepts a healthy trip to avoid a refusal.
Lower `kMinSourceCurrentPu` in `bus_current_check.cpp` to the sum's noise of 0.1 pu. Below that, the claim holds for a resistive fault.

**Cost.** A bus fault is refused if an idle bay feeds it and all other sources together stay under the pickup. **Size.** Under 30 minutes.

A breaker that opened under a cycle before is no limit either. Its phasor is not yet idle, but its tick current is, which `ConductionTracker` already uses for lines. A restrike at that bus would be refused. Under 2 hours.

### A spurious current trips an open breaker's failure stage

[The claim](bugs/bus-fault-confirmed-a-spurious-current.md): in a bus fault with a stuck breaker, an opposite spurious current equals a fault beyond a second stuck breaker with an open core.
That second case needs two stuck breakers, a failed core, and a fault that has left the bus. Refusing both is better.
After a bus trip, `BreakerMonitor::confirm_poles` should ignore `bus_balance` while two valid cores disagree.

**Cost.** The second case is refused. **Size.** Under 30 minutes.

### A command from before a backward step executes

[The bug](bugs/rare-wrong-trips-that-remain.md) is stated as an assumption of P1, but its own entry names the fix. Each process already sends a `process_id` with its order state. That is its start time, which a backward step can repeat, so it needs random bits.
Commands and staged decisions should echo their target's, and `CommandExecutor::verify_command` should reject another. A substation that did not restart still has the epoch in memory.

**Cost.** 8 bytes a command, and no trip from a master that has not yet heard the new process. A restarted substation waits for that exchange with one master anyway. **Size.** Under 2 hours.

### A stuck pole that the trip did not name gets no stage

The claims: such a pole reads [as a single-pole clearing](bugs/loaded-line-hid-a-stuck-breaker.md), or [as an external fault in its dead time](bugs/two-phase-fault-stuck-pole-refused.md).
That holds for one end's readings only. Load and an external fault leave the line at its far end, whereas its own fault gives a differential in that phase.
`FailureInitiator` already requests the far ends' records and evaluates the zone. While a timer runs, it could add the phases that operate persistently to `faulted_phases`.

**Cost.** More requests for records. A new phase should get its own timeout, and without the far records nothing changes. **Size.** Under 2 hours for the row, and more for a trip with its sweep.

### A breaker that sticks after a retransmitted trip gets no stage

[The failed send](bugs/failed-trip-sent-after-window.md) starts no timer, because the breaker may never get a signal. `GooseTripDriver` knows when a frame has carried the pulse, from `sent_pulse_ends`.
It should report that, and `CommandExecutor` should start the timer then.

**Cost.** None. **Size.** Under 2 hours.

### An unlisted capacitor that raises the voltage trips its zone

[The entry](bugs/undeclared-plant-tripped-its-zone.md) itself says that no fault raises every phase, and that the remaining trip was not traced. `ShuntSwitchingBound::may_be_switching` applies that test only after
its limits on the current, the angle and the age, and one failed test is final. It should keep the bound while every phase is above its earlier voltage. The case lies outside the conditions of P6.

**Cost.** A weak fault is refused while another fault's clearing raises the voltage above 1 pu. **Size.** Under 2 hours, with the trace.

### The flashover of a weak balanced fault is refused

[The claim](bugs/flashover-of-a-balanced-fault-refused.md): the weak fault needs a refusal, and P2 then forbids the trip. The product has a report that is never final, `unexplained_differential`, which would satisfy P4 and P2.
A bolted fault could then trip on its change from the standing current, if both cores agree and the voltage collapses. The wrongly wired CT of the counterargument is two failed cores, or the only core of a bus that is refused anyway.

**Cost.** A CT with both cores wired wrongly loses one safeguard. **Size.** Over 2 hours: `bus_monitor.cpp`, the lines' checkpoints and `decision_engine.cpp`.

### A two-phase fault at full load is withheld

[It equals a saturated CT](bugs/loaded-transformer-and-bus-faults-missed.md) for 25 ms, but the window lasts 90 ms. The miss comes from a deadline that starts before the evidence can pass the interlock.
Zones with a trip delay [already decide on evidence that is persistent by itself](trip-delay-overshoot.md#options). Others could do so while the records show that doubt.

**Cost.** These faults trip after about 30 ms. **Size.** Over 2 hours: `persistence.cpp`, `fault_rule.cpp` and the transient test.

### The second busbar's fault has no known onset

[The claim](bugs/second-busbar-fault-read-cleared.md): the coupler's current is not among the zone's records. The substation measures it, and selects the busbar with it (`busbar_parts.hpp`).
It could date the second busbar's own differential and put that onset into its record. The claim holds only where the first fault masks the second, so that it draws under the pickup.

**Cost.** A field in the stored records. The second trip would come sooner. **Size.** Over 2 hours.

### A stall lets one trip signal leave late

[The claim](bugs/stalled-trip-read-on-time.md): no program can prevent a stall between its clock reading and the system call. Linux delivers a pending signal before a resumed thread executes another instruction.
A timer at the deadline, whose handler invalidates the send, therefore covers a stop or a preemption in user space. The claim holds for a stall inside the kernel or the network card.

**Cost.** Two system calls for each trip in `goose_trip_driver.cpp`. The gain is small, because the stall must begin within microseconds. **Size.** Under 2 hours.

### Truncating the WAL index ends a node

[The claim](bugs/truncated-wal-index-ends-a-node.md) considers only a size check and an exclusive lock. A SIGBUS handler can map a zero page over a faulting address of that file, and mark the store as failed.
The store must then confirm nothing until it has reopened the log, and queries must fail too.

**Cost.** None in protection. The gain is small, because the node restarts in 100 ms. **Size.** Under 2 hours, in `src/platform/storage`.

## Trade-offs

| Claim | What a fix would do, and its price |
|---|---|
| [Damage to the last commit equals a torn write](bugs/damaged-last-commit-reads-as-torn.md) | True of the present files. A second sync before each confirmation closes it. An empty commit a second later delays no confirmation, and leaves only that second exposed |
| [A storm misses 15 ms from inception](latency-from-inception.md) on shorter paths | The restraint after an earlier fault and the interlock's 8 ms cause that. They buy security, and are no physical bound |
| [A common drift of most substations leaves no holder](clock-supervision.md) | A master cannot tell whose clock is wrong, but exclusion needs only agreement with the witnesses. Following their time is a redesign, for clocks far outside the requirement |
| [Trips are late if both hosts stall](bugs/faults-that-one-live-master-does-not-trip.md) | A bound only while both stall at once. Otherwise it is the length of the lease, against needless handovers |
| The same, if the holder stalls as its standby fails | The watchdog cannot know that the standby has just failed. But its own revocation makes the trip late: the test's stall of the whole host is on time. Revoking later slows every ordinary takeover |
| The same, for 0.5 s after most witnesses are cut off from separated masters | That is the sum of two settings, 200 and 300 ms. Shorter ones cost traffic and needless replacements |
| [A fault in repeated clock time is refused](staggered-steps-tripped-healthy-lines.md) | Windows would need an identifier of the time base, with a new format and an agreement protocol |
| [A second core fails after the first](bugs/both-cores-of-one-ct.md) | While the first failure is known, the bus could be refused like any bus with one core. It would be unprotected until the repair |
| [A CT of unknown class is armed](ct-accuracy-classes.md) | The planner could demand the class, and so refuse grid files that lack it |
| [An unlisted reactor trips a line whose far end is closed](bugs/undeclared-plant-tripped-its-zone.md) | The far end's voltage shows it. A wider bound delays such faults to 14 ms |
| [A ground fault behind a delta has no report](zones-from-a-node-breaker-model.md) | No CT sees it, so nothing can locate it. A VT on that side shows the neutral's displacement, but an alarm for it would be a new feature |
| [Faults during inrush or early saturation are refused or slow](transient-test.md) | Only their first cycles are ambiguous. The restraints are margins of security |
| [A master's address must stay with one process](two-networks.md#two-addresses-one-process) | Senders could address one process. That is a new protocol, and is exact only after a timeout |
| [A master's crash can leave a short gap](final-refusals.md) | Each substation could sync every pickup at once |
| [Host loss is late for 9 s after noise](leases-on-real-machines.md), and [trips for 25 ms after a network's loss](two-networks.md) | Both are the length of the lease, in opposite directions |
| [Trips wait for 8 ms and for the far end](persistence-interlock.md) | It is the price of ignoring surges and forged evidence |
| [Lost frames refuse a zone if the peer dies within 1.3 s](bugs/healthy-zones-read-refused.md) | Faster coverage entries would shorten that, for more syncs |
| [Periodic frames wait 16 ms, and links need stated rates](record-streaming.md) | Bandwidth against latency |

These [limits](../docs/limits.md) have no argument of impossibility, and are open bugs or margins: the 0.3% of late faults in protected zones, the deadline that starts 0.14 ms late, the 1.5% of misses in stations with switches,
weakly or equally fed transformers, slow or overlapping weak faults, and the dead-station stage's refusals.

## Upheld

| Claim | The two situations, or the bound | Why refusing both is worse |
|---|---|---|
| [Overlapping faults trip a cut-off station](bugs/dead-station-stage-trips-a-cut-off-station.md) | Two bolted faults at one electrical point, and one lasting fault of a dead station. Silence and the far currents are equal. Only the threshold of 10% is a choice | The second is the stage's purpose. The stage is optional, and that point has been faulted for the whole delay |
| [That stage needs no frame of the silent station](dead-station-stage.md) | A dead station sends none | The same |
| [An idle tie that reads open](bugs/idle-tie-that-reads-open.md), or a selector that closes at the inception | A busbar fault with and without a tie that carries nothing | It would refuse most faults of double busbars. The trip opens nothing healthy, and the other busbar follows |
| [A lost trip signal trips the failure stage](bugs/rare-wrong-trips-that-remain.md) | Every frame is lost beyond the link, or the breaker is stuck | The stage exists for both. **The entry's cause is wrong:** the GOOSE driver repeats after 2 ms and at doubling intervals, so one lost frame trips nothing. Only the test's driver does not repeat |
| [Unlisted resistive load, or a reactor in a transformer's zone](bugs/undeclared-plant-tripped-its-zone.md) | The plant, and a fault of the same impedance | It would refuse resistive faults, and those between turns |
| [A weak balanced fault is refused](bugs/balanced-line-fault-refused.md) | The fault, and an unlisted load | Both are refused |
| [Two cores that fail together](bugs/both-cores-of-one-ct.md), or saturate at their rating | The failure, and a fault beside that CT | It would refuse faults with nothing failed |
| [A current that lasts over 7 ms or repeats is a fault](persistence-interlock.md) | Such a surge, and a fault's beginning | Any limit has a longer surge, and delays every trip |
| [One core refuses bus faults](one-core-bus-faults-refused.md), and close-in or radial ones beside an unmetered feeder | The fault, and one just behind a failed CT | Both are refused. The share of two in five also includes margins |
| [A stuck breaker that nothing confirms is refused](bugs/faults-that-still-lack-a-row.md) | Its current, and a spurious one in the only core | Both are refused |
| [A stuck breaker's current returns after 80 ms](bugs/faults-that-still-lack-a-row.md) | That, and a reclose, without a position or a change of voltage | Both get a row and a new timer |
| [A fault within the class error has no row](bugs/fault-within-class-error.md) | The fault, and a gain error of sound CTs under a through current | It would refuse each zone that a fault's current passes through |
| [A single-pole clearing during another fault reads refused](trip-delay-overshoot.md) | An open pole, and a closed one whose fault is masked. The voltage's return proves the opening, but not its time | Both are refused. It holds only while the other fault takes that phase's voltage |
| [Doubtful disconnectors](wrong-disconnector-positions.md), and [an open position on an idle radial line](bugs/open-position-blocks-a-radial-line.md) | The fault with a wrong input, and another fault with a right one | Both are refused |
| [15 ms from inception on long paths](latency-from-inception.md) | A frame's path plus the command's. Over 15 ms is physical; from 12 ms it rests on 3 ms of detection | |
| [No handover is on time above 7.5 ms](handover-limit.md) | A cut-off holder cannot learn of it within a round trip. This bounds an unbroken exclusive tenure, not masters that alternate in slots | |
| [Trips lapse until a peer grant after witnesses are cut off](bugs/faults-that-one-live-master-does-not-trip.md) | The holder cannot tell that from its own isolation until its peer answers | Continuing could give two holders |
| [A new holder or a restarted master refuses](final-refusals.md) | After lost frames, the peer or the former process has refused or decided this fault, or has not | Both are refused, since a trip could break P2. The assumed worst case may be wider than necessary, which was not traced |
| [Holdover assumes 15 ppm](clock-supervision.md) | A node without its source cannot measure its own oscillator, so some bound is needed | |

A trip after `unexplained_differential` weakens no promise: breakers receive one decision, and the report is documented as not final.

## Experiments

| Experiment | Result |
|---|---|
| A process stops itself for 50 ms just before a send on a socket pair, with and without a timer of 15 ms whose signal handler closes the socket | 20 of 20 datagrams left late without the timer, and 0 of 20 with it |
| The scenario of `CutOffStationIsNotTrippedByOverlappingFaultsOfItsTwoBusbars`, with a resistance in the second fault | P6 is violated at 0 and 2 ohm, and kept at 5, 10 and 20 ohm |
| The scenario of `RestartedMasterRefusesAWindowFromBeforeItsStart` | The fault reads `late`, and no promise is violated |
