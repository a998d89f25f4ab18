# Gaps instead of outage refusals

## Problem

In 0.4.0 the only way to say "no node may have seen this" was to refuse every zone. The history therefore listed faults that never
occurred, and it could still lose a true one silently.

| Scenario (tests/simulation/regressions) | Faults | Refused rows, 0.4.0 | Now |
|---|---|---|---|
| `both_disks_full` | 300, all tripped | 1,270 | 0 |
| `both_disks_stalled` | 120, all tripped | 267 | 0 |
| `restarts_around_two_faults` | 2, both tripped | 441 | 0, and gaps |
| `backup_relays_clear_late_faults` | 4, all late | one more for each fault | 0 |
| `lone_master_loses_its_disk` | 1, lost | 0, under `complete: true` | a gap |

There were three causes. Outages were refused, which took three notices and five rules. Substations waited 2 s for a master's disk and then
refused each pickup, nearly all of them through-faults. And the end of a fault that lasted past its window opened a new candidate.

## What a log can vouch for

A coverage entry says that every report of an interval precedes it in the same log. Logs are synced and replicated in order, so the
entry needs no acknowledgement and no wait for a sync: a copy that has it has the reports. Two things break the order, a full queue and a
salvage. Both end the interval, and a salvage drops the coverage entries.

| Option for the unit of coverage, on paper | Why not |
|---|---|
| The area | One dead substation would be either invisible or a gap of everything |
| A substation, covered also by all its neighbors, as the old notice had it | Fewer gaps, but a resistive bus fault can split so that no neighbor picks up. `complete` would then be wrong |
| A substation alone (chosen) | Every restart of one is a gap, and an unbounded query stays incomplete. `logs_merged` keeps the old meaning |

| Option for when to write, on paper | Why not |
|---|---|
| Each node, each second | A sync and a transfer a second for each substation, forever |
| Masters each second | 1 KB an entry with 120 substations: 60 GB a year in each log |
| Only at a start and an end | A crash has no end, so the gap would reach back to the start |
| Each second in a disturbance, else an eighth of the quiet time, up to 5 minutes (chosen) | 0.2 GB a year. A crash of every node can date its gap 5 minutes early |

Backing off works because of the quiet interval in the substation's heartbeat, 12 bytes. Any master can vouch for a time in which the
substation had nothing to report, even from before its own start. It also bridges lost frames: by calculation, 0.1% loss in bursts breaks
about one run of idle frames a second in an area of 120, and each would have been a gap or an entry.

Entries are cumulative, and those of one series share an index key, so a query reads one for each change of the covered set, not all.

## What stayed

`OutageNotice`, `RestartNotice` and `CoverageNotice` are gone, with the restart gap and the refusal of a silent area. A gap is not a refusal,
so it needs no finality. `RefusalNotice` stays: it promises what a master will not refuse in the next 50 ms, which a command must know
without waiting for a disk. No log of the past can say that.

Substations still refuse their pickups when no master can answer, so one fault with both masters down gives 34 rows among 8 substations.
A terminal cannot tell a through-fault from its own, and dropping these rows would turn reported faults into gaps.

For full disks the simple option was to confirm without the disk and call a later loss a gap. That weakens P4, since a running
substation could have kept the report. The master instead withholds only the windows whose sole report is in its memory.

## The checker

It derives the gaps with its own code. A gap accounts for a fault only under conditions in which 0.4.0 wrote an accepted outage
refusal, with one addition: a neighbor behind an open breaker is no observer. Three checks are new; docs/internals/promises.md has them. "A
disturbance behind each refusal" alone would have passed the 1,270, because a storm always has one. So a substation's refusal of a healthy
zone also needs a reason why no master answered.

The mixed campaign has few of the needed combinations, such as both disks full for over 2 s beside sound masters, so each of the nine mutants names
a scenario. Two first went undetected through their scenarios: one ended before a master had to log, and in one the substations refused for another reason.

## What the checks found

| Found by | Finding | Change |
|---|---|---|
| Seed 5100037 | All clocks 760 ms ahead; I had allowed a gap only for dead or paused substations | The checker allows what the old notice covered |
| 5100177, 5100477 | A peer's drift made a node distrust its clock and discard its unlogged coverage | Only a step over 10 ms ends an interval |
| 5100274; 11 of 300 aimed crashes | My bounds on a disturbance's memory were guesses: a pickup lasts four checkpoints, not three, and a corrected clock stays distrusted | Derived from the settings |
| 6 of 300 aimed crashes | A dead substation's bus was refused for one window after the last pickup, also in 0.4.0 | The derived candidate ends with the pickup |
| 5100357 | A salvage, delayed by a stall, dropped coverage entries after a restart that replaced no disk | The check of restarts omits them in a corrupt log |
| 5100296 | The only surviving master had been cut off | It counts as unable to report |
| 5100647 | Both masters were down for 150 ms, too briefly for a substation to log its interval, and a pickup soon ended that | It logs an ending interval that contains unconfirmed time. My first guess, pickups resolved out of order, was a real defect but not this one; both are fixed |
| 1283 | Frames were lost just before a pickup, and the new run's first 32 ms were a gap | A run that starts inside a quiet interval needs no margin |
| 3078, 3286 | A restarted master confirmed a pickup in the first 32 ms of its frames, which its coverage omits | Such a pickup stays with the substation |
| 5100385 (P2) | A pending refusal of an earlier disturbance became final between a decision and its execution | A decision postpones it past the deadline |
| A common step back of 1 s | The skipped second has no ticks, so the checker looked for its gap at the wrong time | It looks at the last tick before the step |
| 857311, 868324 | A trip that could not be decided was attached to the candidate of an earlier disturbance, whose window had ended. The rule that a tripped fault opens no further candidate then dropped it | It gets a window of its own |
| 857094 | Misaligned clocks unbalanced a line 48 ms after its fault had cleared. That counted as the same fault for 1 s, and hid the next | A healthy tick over 20 ms after the fault's last one ends it |
| 851185 | A standby that had lost frames cancelled its candidate on the holder's trip and covered that time. The holder and both substations then lost their logs | It refuses the executed window. Omitting that time from its coverage was rejected on paper: a crash of the holder alone would leave a gap |
| 855018 | A suspect from before a backward step of 36 s headed the list, so the substation covered the pending ones behind it | The earliest start counts, not the first |
| 850126 | After a grid change, substations replicated their coverage but not their refusals of the removed zone | Only refusals of another area's zone are withheld |
| A transient case ([merging-unit-steps.md](merging-unit-steps.md)) | Ticks with invalid readings counted as measured, and the neighbors' records no longer named the substation once its stream was back | They end a run of frames and count as unmeasured |
| The rollout of a line | One unmeasured frame ended a master's run: a needless gap of 45 ms | A master bridges 64 ms of them, as the substation does |
| 1034063 | A restarted substation picked up before its first measured tick and announced all earlier time as quiet. Masters with empty disks then covered two lost faults | A quiet interval ends at the last measured tick, and starts after every suspect |
| A review | A valid reading counted as unmeasured if it had bad quality and its breaker read open under load: 1 s without a reference left a gap of 989 ms. An open breaker without current, and a dead bus, were not affected | An unmeasured record has no other flag and a `bus_age_ms` of 0, which no valid reading gives |

I suspected the day's changes to bus refusals, clock steps and replacements. None of them was a cause.

## Before and after

| Runs | 0.4.0 | With gaps |
|---|---|---|
| Mixed campaign from seed 5100000, on one generator: runs, and faults on time | 300, 93.0% | 600, 93.3% |
| Unreported faults in those runs | 0 of 50,678 | 0 of 102,475; three runs failed a new check, see above |
| 300 aimed crashes of the masters and substations around a fault, with every kind of disk: refused rows | 21,714 | 3,014 |
| Runs among those with a violation | 1, an unreported fault | 0 |

On real processes, on a loaded machine, the first three scenarios above also gave no refusal, and all of 764 queries were answered while 11 disks were replaced.

## Left alone

- Without `--until`, a query of stopped masters ends at their last entry, so it cannot tell a finished run from two dead masters. It states `checked_until`.
- A log that is found corrupt while its node runs may still receive a coverage entry that was already queued.
- A query reads the last entry of every series, whatever its range. That grows with the number of outages, not with time; [a summary](log-summary.md) has since removed that.

## Details at 4ae4ff9c

From `docs/refusals.md` of that commit.

### Gaps

A log **covers** a substation for an interval if the substation measured throughout, and that log holds a report of every fault that
it saw. A coverage entry follows those reports in the log and is replicated in order, so no copy has the entry without them. A
query subtracts the entries from its range; what remains for a substation is a gap, in which faults in its zones may be missing.

| Node | Covers |
|---|---|
| Master | Each unbroken run of a substation's frames, and each interval in which its heartbeats say that it measured and did not pick up |
| Substation | The time since it last left a pickup to a master. It logs this at its start, after a refusal of its own, while no master confirms its frames, and when an interval with unconfirmed time ends |

Entries are written each second during a disturbance or an outage. In a quiet area the interval is an eighth of the quiet time, and at
most 5 minutes; a running master extends its last synced entry when it is queried.

`wabp audit` needs both masters' orders. A master covers its own while it loses no entry, and after a restart with the same log also the time in which it was stopped, once it has merged the logs of four of five witnesses and over a third of the substations, and lacks none of their orders.
It covers its peer's while it follows that log. So a silent master leaves a gap until its log is merged or queried, and the gap stays if that log is new, salvaged or
older than the peer's copy. A time in which both masters were stopped is a gap too. `spec/audit_copy.pml` checks these rules.

| Event | Gap |
|---|---|
| A substation is down for any time; measures nothing or has an invalid reading for over 64 ms; or has a clock so wrong that masters drop its frames | That time, for that substation |
| One master fails; both do, or frames are lost, while the substation has no pickup; a substation is replaced | None, unless both masters reboot with unsynchronized clocks |
| Both masters fail, or their disks are full until they restart | From their last entry until the substation's last pickup that they confirmed |
| A substation's log is not merged yet | The time that only it covered, until the merge |
| A log loses entries (empty or corrupt disk, full queue) and no other log holds them | The time that only it covered |
| A zone that the masters lack picks up together with one that they have | That pickup, although both have their rows |
| All clocks of the area step back | The repeated time keeps its gaps, because a running node covers no tick twice. After a restart, so does each gap that lies wholly in that time |
| All clocks step forward by over 0.1 s | The skipped time. The step may correct a wrong start, so each earlier gap also lasts one step's length longer, or until the step. That spares what a master's first process covered, unless it saw the step |
| They step forward, and return | The time that they covered in advance; no earlier gap grows |
| Every node crashes | From the last entries, so it may begin one entry interval early. If the clocks then start behind, the boot clocks give its end |

After a backward clock step of under 1.05 s, a substation repeats no tick. The time that it skips is a gap at its last tick before the step.

With `--from`, all uncovered time is a gap, also before the area's first start. Without it, the history starts when the last substation was first
covered, and at most 1 minute after the first master's start. It starts earlier at any earlier row or gap, and at a logged epoch that precedes
that master, which shows that logs were lost. If every log of an area is lost, only `checked_from` shows that.

The time before a zone entered the queried logs is a gap if the query names the zone and `--from`, or if the deployment has a retired area.
The time in which a zone has left one area and not yet entered another is a gap in a query of both.

Releases up to 0.4.0 logged no coverage, and their substations refused every zone for an outage. Those refusals read as gaps,
and so does the time from their last entry until the upgrade. Their
masters' refusals of a silent area and their `no_holder` refusals cannot be told from true ones, and stay refusals.
