# The promise checker and its record

## Problem

The product's own logs cannot be the evidence for its promises: a master that counts its deadline from the wrong frame, or
two masters that both believe that they hold authority, write consistent logs. The checker needs an observer outside the
nodes. The link emulator sees every datagram, but one streaming area sends about 300,000 a second, and the observer runs on
the thread whose lateness is added to every measured latency.

## What is recorded

| Option | Size for one area | Result |
|---|---|---|
| Capture every datagram | Computed: 60 MB/s, or 216 GB an hour | Not built |
| Keep the frames after each change of direction | Estimated: 24,000 frames a second, because one fault picks up half an area | Not built |
| Remember the last 128 ticks of each path, and keep them when a command or an acknowledgement names a window; merge bids and grants into intervals | Measured: 1.7 MB with all logs, for 240 faults in 12 s on 120 substations (4.0 MB before gzip) | Chosen |

The acknowledgement is what makes this work across emulator shards and machines: it leaves the same substation as the
frames, so the recorder that holds the frames also learns that they matter. Recording a frame of five terminals takes 180 to
188 ns of thread CPU time (three runs of 2.4 million datagrams on 240 paths, in a throwaway loop).

The injected path conditions are not logged by the network model. They are taken from the datagrams that met them, so the
emulator and the simulator have nothing to keep consistent with the checker. The price is that the conditions between two
datagrams are unknown; the checker assumes the worse of the two.

A `LogEntry` takes about 4 KB in memory because of its inline capacity, so the record keeps logs encoded.
`wabp check` on a simulated run of 1,200 faults on 360 substations took 0.36 s of user CPU time and 41 MB.

## Matching decisions to faults

A decision is matched by its zone and the tick of its evidence, not by its window's start. In a storm a terminal can
already be picked up by another fault, and the window then starts before the fault does.

## Wrong verdicts

All 44 scripted records were judged as expected on the first run. Random campaigns and real runs then found what the scripts had not:

| Seen | Cause | Change |
|---|---|---|
| False P4, 1 of 120 mixed runs: an unreported reclose | The fault period had no duration | A period under the 3 ms pickup time is undetectable |
| False P4: an unreported breaker-failure stage | It was demanded after a refused reclose, in which wabp had not tripped the breaker | It is due only after a recorded trip of the stuck breaker in the same period |
| False P3, 6 times in one real run at a load average above 90: decisions sent and never logged | A restarted master had not synced them when it was killed 1.0 to 1.3 s later. P3 covers logged decisions only. | A note on real disks if the node was killed later; still a violation in virtual time, or if it ran to the end |
| P3 in 5 of 120 mixed runs: a confirmation of entries that were not on the disk | The run that was traced had restarted on a corrupt disk, and repeated its old confirmation before it found the damage | First a 1 s allowance in the checker. That was the wrong side to change: the master now confirms nothing until it has verified its log, and the allowance is gone. |
| Missed strict P4: every late fault of the holder-crash campaign was excused | Any master within 1 s of its restart counted as unable, and the campaign kills one every 650 ms | A master that sent the decision counts as recovered |
| Late faults with the standby 6 ms slower looked avoidable | `path_delay_ms` was the dead holder's, although only the standby reached the breaker | It is the path of the master whose copy arrived first |

The same campaigns produced true P2 and P6 violations and avoidable late faults. Telling those from false ones needed a zone's
whole history in true time, which became `wabp check --trace`.

## Exemptions that were too wide

Each exemption had been added to remove a false finding, and none had a test of its other boundary. An independent review
scripted five wrong answers that all passed. `tests/checker/exemption_test.cpp` now tests these boundaries.

| Exemption | What it hid | Now |
|---|---|---|
| A decision matched any fault within the zone's clock error | After a 2 s step, any healthy trip within 2 s of a fault | A clock of the zone must have shown the evidence tick during the fault |
| A refusal bound only if its window began after the fault reached the pickup | A refusal whose window began 1 ms early | It binds from 32 ms before inception, masked or not |
| A decision in neither final log | Two disk losses 3.9 s apart | Excused only if no merge was possible in between |
| `partly_blocked` was a rejection | Every promise, for breakers that did open | An execution |
| Any drift excused P6 | The removal of clock supervision | Only until the substation can observe it |
| Any miss cause excused a silent breaker-failure stage | A timer that was dropped when another fault took the current | Only an open breaker, an open CT or a killed substation |
| Any failed instrument of the substation excused a miss | Lines refused behind a blown VT fuse: 4 of 80 scenarios of 8 faults | A CT of the same bus section; a VT only for a bus |
| The run's worst stall was the tolerance of every deadline | The whole check, after one stall of 1.2 s | Only stalls at that delivery |

The second row was expected to change little: it added no failure in 74 runs. In about 1,700 runs on areas of 7 to 16
substations it found 7 trips after a refusal; in the two that were traced, a cut had opened the refused window 11 and 24 ms
before the fault. After the change to the product ([final-refusals.md](final-refusals.md)), over 4,000 such runs had none.

Six verdicts were wrong in the other direction. Each change was reviewed independently.

| False finding | Cause |
|---|---|
| P2 | A refusal logged 464 ms before inception, by a substation whose clock had stepped, had a window start inside the fault. |
| Unreported fault | The grid simulator's lookahead placed it on a line that had been tripped 14 ms earlier. |
| Breaker-failure stage refused | The stage was not due, and another zone's refusal named its substation. |
| Breaker-failure stage unreported | The stuck breaker was already open. |
| Breaker-failure stage unreported | It was demanded after a reclose, when the grid simulator had already freed the breaker. |
| Avoidable refusal | Each master was cut from a different end. Masters forward decisions, not frames, and P4 assumes one that reaches both ends. |

## What it cannot see

The checker does not link the fault rule, so it cannot tell that an earlier tick would already have been sufficient. It checks
a deadline against the delivery of the tick that the master names, and always reports the latency from inception, which no
master can influence. Between machines it cannot check that delivery either, because the real network's delay is not recorded.

## Details at 4ae4ff9c

From `docs/promises.md` of that commit.

### What counts as a violation

| Promise | Violation |
|---|---|
| P1 | An execution under another epoch than the highest in that substation's log so far, or under one that neither a quorum of witnesses nor the peer granted |
| | An execution that no delivered command or staged decision preceded |
| | An execution without the record of a required terminal (unless it was removed from the grid, and open, since the evidence tick), on a frame that reached neither master, or on records that differ from those that another end verified |
| | A trip signal without an execution |
| P2 | Commands for two windows of one fault, or with two breaker sets for one window, reach substations. A reclose onto the fault and a breaker-failure stage are judged separately. |
| | A substation executes a window twice |
| | An execution after any node has refused that fault, that is, a window of its zone that began during it or at most 32 ms before it. A refusal from before inception does not count, nor does an `unexplained_differential`, which is never final. |
| P3 | An entry that was on a disk before a restart is missing afterwards, unless the scenario replaced the disk |
| | A master confirmed entries that are not on its disk at its next crash or at the end |
| | An entry is marked saved, and the peer never held it |
| | A logged window is logged or sent again with other breakers |
| | A node sent a decision or executed a command, ran for 1 s more with a working disk, and never logged it. On real disks this is a note if the node was killed within 10 s. |
| | A decision is in only one master's log after both have run, connected, for 3 s plus 60 us per log entry |
| | A decision is lost with a master's disk, although the masters had been connected for that long since the decision and since the peer's last disk loss |
| P4 | A detectable fault, a reclose onto it or a due breaker-failure stage was neither decided nor refused. The stage is not due after a reclose, for which the testbed frees the breaker; nor if the stuck breaker was open, its CT was open or its substation was killed, or if that breaker carried over 0.06 pu for less than 21 ms after its timer had expired. |
| | A fault is reported as `cleared_by_main`, and outlasted its zone's trip delay by over 21 ms |
| | A reclose that obeys lockouts closes a breaker that wabp has tripped |
| | An executed decision lacks a necessary breaker |
| | An execution past its deadline, or after its window closed |
| | A deadline counted from later than the master's own first evidence or, on one machine, than the delivery of the frames that it rests on. On real processes the tolerance is 5 ms plus any stall of the testbed at that delivery. Deliveries that a pause or a flood may have dropped do not count. |
| | A master reports an execution that did not take place, or reports as `late` a decision that every target executed |
| | For 1 s no holder's commands can reach most substations in time, although a sound master exchanges messages with most of them within 13.5 ms |
| | A daemon ends without being killed |
| | A refusal with no fault, swing, overload, CT saturation or breaker movement from 149 ms (the longest pickup without a trip delay) before its window until it closes, and no failed instrument or wrong clock at its substations or their neighbors then or in the previous second |
| | A command is rejected as `stale_epoch`, and the substation's epoch did not start after the command's |
| | A substation's refusal of a healthy zone while it and both masters ran with right clocks and sound paths, under one holder. A refusal that the masters' coverage supersedes is no report of a fault, and is excused, and counted in `excused_refusal_count`, if between its window's start and the refusal a master's path to that substation dropped a datagram or queued one for 10 ms, or either host stalled. An impaired disk excuses it only if that master later lost its queue, or a master refused or failed to confirm a zone of that substation. `config_mismatch` is right while a grid change has removed one of that zone's terminals or breakers |
| | A gap at a time when its substation measured (with a margin of 100 ms; 1 s after a start on real processes), and either a master heard it and ran, with most substations' clocks right, until it had to log that (2.5 s plus a seventh of the time since the area's last fault), or both masters were down and the substation had never failed |
| | The masters' final logs lack a reported fault, and cover all its substations at that time |
| | With `--strict`: a late or refused fault that has no `miss_cause` |
| P5 | One instant is granted to both masters by quorums, peer grants or a single witness, or is claimed by both |
| | A master claims an epoch below an earlier one of the area, or ahead of its clock by more than a master's backward steps so far, plus 1 s for each step or drift |
| | A master claims authority or issues a command, or a substation releases its staged decision, at an instant that no quorum granted for that epoch |
| P6 | An execution for a zone that had no fault at the tick of its evidence, or in the 21 ms before it (one cycle of the phasor filter) |
| | A trip before the fault has lasted for its zone's trip delay, or a breaker-failure stage within a timeout of that breaker's trip |
| | A breaker-failure stage for a breaker that was not stuck. On several machines it is a note if that breaker had been commanded, and the real network or an outage held back its trip signal until the timer expired |
| | A dead-station stage before a fault of that station has lasted for the delay, while a master or that far end could hear the station, or with a breaker that the plant's graph has at no far end |
| | An executed decision names a breaker outside its zone, or one that does not bound the faulted plant (with a stuck breaker: the plant on both its sides). A breaker behind an open disconnector is harmless only if it is open or leads nowhere |
| P7 | A master sends, stages or relays a command for a breaker between a block that binds it and the issue of the unblock. It is bound once it has accepted the block; after a restart, if the block had been confirmed, or synced to a disk that it kept and can read |
| | A trip signal in that time that only such a master's command explains, or any trip signal after the block's confirmation |
| | A command is inhibited although no such order was given, or although its reversal is confirmed and binds the commanding master |
| | A logged catalog in which a zone's id means other plant; a log that lacks a catalog that a master used, or the name of a decided zone |

An execution that an operator's block limits to some breakers is judged like any other.

### Outcomes

A breaker is *necessary* if it bounds the faulted plant and was closed at inception. The checker derives that from the grid's nodes and
switches and their recorded states, not from the plan's zones.

These are the outcomes in a run's report. The checker knows what each breaker received, so it has no `unconfirmed`, and it counts
`inhibited` as refused. The history has only the logs.

| Outcome | Meaning |
|---|---|
| `on_time` | Every necessary breaker accepted within 15 ms of the commanding master's last required frame |
| `late` | A log holds the decision, but a necessary breaker did not accept it in time |
| `refused` | A log holds a refusal of the zone whose window overlaps the fault, or every necessary substation accepted the command and an operator's order inhibited it |
| `cleared_by_main` | A log says that other relays isolated the zone within its trip delay. It is no miss |
| `undetectable` | Not decided, and its current stayed under the pickup of the fault rule (as a phasor over one cycle, so a brief current counts for less) or flowed for less than 3 ms |
| `unobserved` | Late or unreported as far as the record shows, but a real failure of a host may hide the outcome. It is a miss |
| `unreported` | None of these |

If a fault's own substations are dead, cut off or unable to measure, no node can know its zone. It then counts as
`refused` if a master's refusal of another zone in the same time span names one of them, or if a substation itself refused a zone that
ends at one of them.

A fault without a report also counts as `refused` if one of its substations has a gap during it, and one of these holds:

- both masters and each of the zone's substations were down at some time from 1 s before to 2.5 s after inception, were then still paused
  or unable to write, or had a clock error over 90 ms. A master may instead have been cut from those substations and their neighbors throughout the fault; the substations must then have failed at or after inception;
- at inception, that substation measured nothing for over 64 ms, because of a pause or a backward clock step;
- at inception, the zone's substations and all their neighbors were down, measured nothing, or had clocks whose frames a master drops;
  or they were so later in the fault, and each master failed within 2.5 s or was cut from that substation at inception.

A neighbor whose breaker toward the zone's substations was open throughout the fault does not count.
Nor does a substation of the zone whose own breaker was open throughout count in the first case. Gaps count from the start of the run to its end.

A fault on a zone that already has a detectable fault shares that fault's decision, outcome and latencies. So does a
fault that is cleared by a trip of its zone that preceded it; P6 still judges that trip.

### Causes of a miss

A late or refused fault gets a `miss_cause` if one of the following held at some instant from 100 ms before its inception
to its deadline (without a decision: to 50 ms after inception). A path is usable if it is not cut and loses under 10% of its datagrams. A node counts as failed
while it is paused or flooding, and from a kill or a clock error until 1 s after its restart or correction; a master that
sent the decision has recovered, unless the area had no holder in the 100 ms before inception.

- One of the zone's substations had failed, or a CT of one of its bus sections had within the last second. A failed VT counts only for a bus.
- Each master lacked a usable direct path from some required substation.
- Neither master was able to command. A master is able if it has not failed, reaches a majority of the witnesses within
  20 ms, and has usable paths, direct or through its peer, from each required substation within 40 ms and to each within 14 ms.
- The holder failed while it was over 10 ms from a majority of the witnesses, so that its grants outlasted the deadline.
- The holder failed before a timely command had left, and stayed failed, and its round trip to the nearest substations that could form a
  majority of witnesses ended 14 ms or more after its successor's last required frame. No exclusive successor can start sooner.
- The network lost or delayed, for 14 ms or more, every copy of a command whose sender kept authority.

Otherwise, the failure of one master, an overlapping fault and a stall of the host are not causes. Nor is the loss of a command that
was never retransmitted.
