# The random campaign and what it found

## Problem

The written scenarios each have one failure, and nearly all passed on their first run. Promises break where failures
overlap, so the evidence has to come from combinations that nobody chose.

## Design

- The generator emits the text of a scenario file, and the run parses that text. A failed seed is then reproducible by
  construction, and the reader is exercised too.
- Each run enables a random subset of 18 episode kinds, so that frequent failures do not mask the others.
- Runs are summed in seed order, which makes the result independent of the thread count. The cost is that one large
  grid holds back the output of later seeds.

## Progress

| Campaign | Faults | Failed runs |
|---|---|---|
| First | 8,625 | 9 of 64 |
| Denser storms, smaller areas | 181,265 | 130 of 1,049 |
| After the first restraint fixes (stopped early) | | 13 of about 190 |
| Areas of 7 to 14 only (stopped early) | | 6 of about 600 |
| Default sizes again | 481,166 | 18 of 2,706 |
| After more fixes to the rule and the checker | 1,003,057 | 14 of 5,620 |
| After four of those were fixed in the rule; new seeds | 1,003,448 | 6 of 5,703 |
| After one more fix; new seeds | 1,002,625 | 14 of 5,689 |
| Final refusals (final-refusals.md), a stricter checker and area-wide failures; new seeds | 1,003,401 | 7 of 5,616 |
| After fixes; new seeds | 1,002,607 | 9 of 5,705 |
| After fixes; new seeds | 1,004,069 | 6 of 5,679 |
| After fixes; new seeds | 1,002,947 | 4 of 5,794 |

The expectation was that authority and replication would fail. They did not: the only P1, P3 and P5 findings were errors
of the testbed. Nearly every real violation was in the fault rule, where faults overlap or a CT saturates.

## Bugs in the product

| Finding | Cause |
|---|---|
| P6, about 100 runs: healthy lines and transformers tripped | In the traced runs, a saturated CT beside an external fault. The saturated end read so little that it lost its overcurrent flag, or set it two ticks late; errors of unproven phases leaked into the sequence elements. |
| P2: a trip 100 to 330 ms after a refusal | A neighboring fault masked the current for a checkpoint, and its return opened a new window. |
| P2: a refusal 5 to 12 ms after inception, then a trip | A clock step made a substation flush its pending pickups, and made a master close an open window. |
| Unreported: one end had a bad clock or had just restarted | The other end read reverse, which was taken as proof of an external fault. |
| Unreported: the differential had operated | Neighbors de-energized the line with its breakers closed, which read as healthy and cancelled the refusal. |
| Unreported: a line fault at a faulted bus | The line waited for the bus to clear, without a candidate window. |
| Unreported: both masters restarted | The substation logged only earlier windows of that zone. |
| Failover took 19.5 ms in 20 substations | The masters were sited 4 to 8 ms apart, far from the witnesses. |
| Late, with a holder cut from one end | A planned handover started while a relayed command was in flight; forwarded evidence was sent only once. |
| Late, when all paths became 3 ms slower at once | The holder's lease lapsed for 9 ms. |

## Bugs in the testbed

| False finding | Cause |
|---|---|
| P3: an entry lost in a restart | The archived log included unsynced entries, which a power loss 8 ms later rightly dropped. |
| P5: two holders for up to a second | A bid built before a clock step and sent after it was converted with the new offset. |
| P1: a trip without a frame | A flood's copy of a lost frame was delivered and not recorded. The emulator had the same gap; both now share one `Flood`. |
| P2: two decisions for one fault | A clock step of 1.7 s widened the matching tolerance, and a later fault on that line took the window. The exact match is now tried first. |
| P4: a deadline counted too late | The socket of a paused master had overflowed, so it never read the earlier frame. |
| Unreported | The fault was masked within 2 ms, reclosed onto a dead bus, was the second on one line, or was placed on a line that was already opening. |
| P2: a trip after a refusal | The refusal's window began while the fault carried less than the pickup current. The first guess, that a standby's refusal should not bind the holder, explained none of the three runs and was reverted. |

## Unreported faults and late deadlines

The seven P4 failures on commit ba65da5 had five causes. Each was found by printing one zone's records tick by tick; the
product's four were confirmed by a minimal change that made the seed pass.

| Seeds | Cause |
|---|---|
| 410141 | Not the deadline logic. The rate limiter kept a reading of a clock that then stepped back by 842 ms, and dropped every datagram for 740 ms. |
| 424013, 414108, 422079 | A bus fault lost its supply, the bus was energized again within 90 ms, and the healthy records cancelled the refusal. |
| 415227 | The CT of the only feeding end opened 3 ms before the fault. Only the bus saw it, and its refusal named no substation. |
| 414110 | A fault of 0.44 pu under 2.0 pu of through current was below the slope, which counted as healthy. |
| 421066 | The testbed placed the fault on a line that clock drift had just tripped. |

## Scenarios like hand-written ones

The mixed campaign cannot run with `--strict`, since its overlapping failures cause misses all the time. It therefore did
not show a classic case that is always refused. The `classic` class has one fault and at most two other events.

| Code | Runs | Failed | Of those, a wrong trip or no report |
|---|---|---|---|
| 7638762 | 3,000 | 74 | 15 |
| 38d8b8b: final refusals, new CT supervision | over 15,500 | 293 | 10 |
| 037bc56 | over 9,500 | 200 | 1 |
| 84d53da | 6,000 | 123 | 1 |

It found three regressions of the safety fixes that no promise covers: a standby refused every slow bus fault that its
holder had announced; a blown VT fuse under a load above 1 pu blocked a line for good; and 1% of close-in line faults with
a saturated CT were refused.

The share of failed runs hardly fell, because most are recloses after 20 ms. Rewriting a terminal's checkpoints at a
reclose would let those trip. It was not built: P2 rests on checkpoints that never change, and real dead times are ten times
longer. Such recloses went unreported in several ways, though, and the first fixes each covered one. The last two were for
a zone that a stuck breaker keeps from being isolated. Of 240 aimed cases 27 were unreported; treating a new bus mismatch as
a new fault left 25, and taking any rise in the number of closed breakers as a reclose left none.

## Earlier findings

The second campaign of a million faults had no real P2 or P6 finding and no unreported fault. The third had all three,
so one clean sample of this size does not show their absence. The seeds below are from commit eb5a4c7 (under 300,000) and
5226fae, and were not rerun after the fixes above.

| Seeds | Finding |
|---|---|
| 121209 | P6, with two failed CTs on one bus. |
| 107099, 111133 | P2: one master refused a masked fault for missing frames, and the other tripped it 76 to 170 ms later. |
| 102132, 121105 | A substation's clock drifted, a healthy line tripped repeatedly, and a fault during one such trip was unreported. |
| 110094, 323062 | A standby counted a deadline 25 ms and 0.1 ms too late. The cause is not known. |
| 106136, 304123, 309110 | A reclose onto a bus fault of 3 to 17 ms was not reported. |
| 108187, 306065, 323167 | No breaker-failure stage. In the one traced run the stuck breaker carried under 0.01 pu, which the record does not hold. |

## Lessons

- A seed reproduces only on its own build. After one change to the heartbeats and one to the rule, five of six failing
  files passed, although the causes of at least three were still there. Keep the binary, find the cause, and rerun the
  whole campaign.
- The `holder_crash` class at first passed `--strict` while `holder_pause` failed it with the same 1.1% of late
  faults. The checker excused every miss within a second of a restart. Comparing classes found that.
- All five mutants were first caught within two runs. After later changes the epoch mutant survived three runs and was
  caught in the ninth, and later in the 36th, so the default rose from 50 runs to 150. The required-set mutant edits master and substation together, since
  either check alone prevents the trip.

## A breaker-failure stage that was not due

Seed 1209243 looked like a dropped timer, since the substation had restarted 175 ms before. Printing the breaker's samples
showed the timer running, and under 0.01 pu through the stuck breaker from 60 ms after the trip until the fault ended. The checker
had guessed such a loss of current from a bolted fault at the same substation, and this run had none. Widening the guess would have
excused real misses. The grid simulator now records when the stuck breaker has no current, and the guess is gone. Of 200 aimed runs, 5
had the false finding before and none after.

## The first clean campaign

| Commit | First seed | Faults | Failed runs | Findings |
|---|---|---|---|---|
| 2614d2b | 1,105,000 | 1,011,376 | 1 of 5,736 | P6: a reversed CT during four faults (1110182) |
| 6cdf51a | 1,205,000 | 1,009,806 | 1 of 5,759 | The checker's error above |
| 13e3429 | 3,000,000 | 1,004,908 | 2 of 5,621 | P6: a bus, when a CT had opened behind another open CT (3007011). Recovery: a bolted fault near a line's end was refused (3014058). This checker accepted every refusal of an interval (final-refusals.md), so it could miss unreported faults. |
| 8a6ed22 | 4,000,000 | 1,016,841 | 0 of 5,862 | |

The classes without a holder failure had no miss in small areas at 9e14047, apart from `storm`, and have 2 to 4 each at 8a6ed22. The three that
were examined are single faults near a line's end that the rule refuses. The stricter CT check is the likely cause.

Two more generators used only the basic scenario keys and repaired nothing. Neither found a wrong trip or an unreported fault.

| Scenarios, with `--strict` | Runs | Misses without an injected cause |
|---|---|---|
| 34 written ones, 55 seeds each | 1,870 | 5: a holder crash in an area of 6 substations (3), and a storm with half of the substations dead (2) |
| Both masters killed and restarted in a storm | 15 | 4. The checker took a master that decided before its first grant as recovered. After that fix 1 of 25: a restarted holder refused what its peer decided. |
| A holder crash with every path at 9 ms | 15 | 15. The holder's grants outlast the deadline. The checker was left as it is. |
| Random, at e3cf1e2 | 1,499 | 14, of which 8 on buses |
| Random, after the changes to the bus rule | 1,000 | 8, of which 2 on buses |

## A time that the clock never showed

At b11b2f9, 1 of 5,722 runs failed P2 (9003070). A substation's clock had been 1.37 s slow and was then corrected, and its refusal of the
interval before a restart covered the skipped time. For a skipped time the checker kept both nearest candidates, one of them 1.37 s after
the correction, where a fault happened to begin. The refused interval had ended 0.4 s before that fault. The checker now drops such a candidate.

That campaign excused 25 healthy trips, against 4 at 8a6ed22 and 2 in 500,000 faults at commits in between. They were not traced. In
`failure_sweep`, trips with two failed instruments stayed level: 240 against 234 in 102,000 cases.

## Wrong clocks at boot

At 14de95c, 13 of 2,880 mixed runs failed, all on P4. Seven reported a deadline that was counted too late. The suspects were the new drifts, the
alignment gate and the two-core rule, and none was involved. `wabp check --trace` separated the first row from the next two, and printing the
endpoint's drop causes found those.

| Seeds | Cause | Change |
|---|---|---|
| 513085, 514001, 515109, 519025 | The checker. A master restarted with a slow clock and logged the decision again. The minimum of the two processes' clock readings was converted to a time before the fault. | Each stated time is converted by itself, and not to a time before its tick was measured. |
| 506006, 511111 | A master booted with its clock about 1 s ahead. When the corrected clock passed that reading, it dropped every datagram in flight as sent before its start, and decided 4 ms late from its peer's evidence. | The start time follows the clock back. |
| 518080 | A substation had booted with its clock ahead, so its next process had lower sequence numbers and was dropped for 150 ms. | A process that began sending after the other stopped, and is not isolated, replaces it at once. |
| 515059, 506019 | Unreported. A tripped fault ended during an undervoltage, in which no record proves a zone fault-free. For 1 s any differential current then counted as that fault, including a second fault that the rule did not trip. | The current must not have been interrupted for a window length, and the line must not be proven misaligned. |
| 504068 | No breaker-failure stage. After the trip an external fault drove 6.7 pu through one pole of the stuck breaker, so the 0.33 pu of the two faulted poles counted as load. | Diagnosed only. |
| 523001 | Unreported. A bolted line fault left a bus 0.04 pu of voltage, and its own fault drew 0.85 pu under 31 pu of through current, which is within the CTs' class error. | Diagnosed only. |

506019 and 523001 passed a few commits later, although nothing had fixed them. Both were traced on a build of 14de95c. The change for 506019 alters
that run before its fault, so the evidence for it is the trace, which has the same suppressed candidates as 515059.

After all clocks of an area had been an hour ahead, the window trackers kept those ticks until the masters restarted. Restarting a tracker at each
clock step was rejected: a master whose own clock steps back and is corrected would forget the refusals of a fault in progress. A tracker now restarts
once the clock is trusted and it has seen a tick more than 2 s ahead, the regression at which substations restart their ticks too. After a smaller
step its zone waits up to 2 s for the clock.

## Figures at 4ae4ff9c

From `docs/simulation.md` of that commit.

### Results

#### Mixed campaign

`wabp campaign --seed 15000000 --runs 1100`, on commit 0f6eaec: 188,382 faults, and no healthy trip. The scenarios include clock drift of up to 5,000 ppm,
orders, grid changes, and CTs with one and two cores. Two runs failed, each with a known issue:

| Seed | Finding |
|---|---|
| 15000138 | P4: a breaker-failure stage was neither decided nor refused |
| 15000260 | The recovery probe's fault was refused |

#### Classic campaign

`wabp campaign --class classic --strict --seed 3200000 --runs 2000 --max-failures 2000`, on commit b9ec869: 4,146 faults.
17 runs (0.85%) failed, all only with `--strict`: a fault was refused or late without an injected cause. Eight of the misses were
line faults, three bus faults and six recloses onto a fault.

#### Stations

`wabp campaign --class NAME --one-core-percent 0`, on commit e0378155, with the first 30 and 50 of each hundred seeds. No run below violated a promise; seed 4100827 has an [unreported stuck breaker](bugs/returning-current-without-a-row.md). The goal without failures is 99.9% tripped;
[the misses](saturation-at-bays.md#what-stands-in-the-way) mostly follow another fault.

| Class | First seed | Runs | Faults | On time | Late | Refused |
|---|---|---|---|---|---|---|
| `stations` | 4200000 | 90 | 2,029 | 1,997 (98.4%) | 14 | 18 |
| `station_failures` | 4100000 | 200 | 4,595 | 3,988 (86.8%) | 45 | 561 |

In a storm on 120 substations, `station_layouts = "mixed"` raises a master's busiest second from 85 to 94 Mbit/s (the highest of three seeds).

#### Failure classes

`WABP_FAILURE_SCOPE=host wabp campaign --class NAME --substations 10 40 --one-core-percent 0 --runs 60 --seed 8000000`, on the authority protocol of 4527999 and on 0.5.0.
A class has 3,000 faults, and `storm` 6,000. Six runs of `standby_crash` had a [needless gap](bugs/needless-gap-beside-a-restarting-standby.md); no other run violated a promise.

A fault is eligible if its command path is under 14 ms; the target is 99.99% of those on time. Every eligible fault was, in both versions, but 3,000 faults prove only 99.9% at 95% confidence.
About 8% of the faults beside a slow standby are not eligible. Latencies are p50 / p99 in ms, of all faults.

| Class | All on time, % | With 0.5.0, % | Worst area, % | From last frame | From first evidence | From inception |
|---|---|---|---|---|---|---|
| `storm` | 100 | 100 | 100 | 6.0 / 9.1 | 6.4 / 10.1 | 13.2 / 21.3 |
| `holder_crash` | 100 | 100 | 100 | 10.0 / 14.1 | 10.7 / 14.1 | 17.0 / 23.2 |
| `holder_pause` | 100 | 100 | 100 | 10.0 / 14.0 | 10.7 / 14.1 | 17.0 / 23.1 |
| `holder_isolation` | 100 | 100 | 100 | 10.0 / 14.0 | 10.7 / 14.1 | 17.1 / 23.1 |
| `holder_crash_slow_standby` | 97.7 | 97.7 | 86 | 10.9 / late | 14.0 / late | 23.2 / late |
| `holder_pause_slow_standby` | 96.9 | 97.8 | 86 | 10.9 / late | 15.7 / late | 22.2 / late |
| `holder_isolation_slow_standby` | 97.0 | 97.5 | 86 | 10.9 / late | 16.2 / late | 23.0 / late |
| `standby_crash` | 100 | 100 | 100 | 6.0 / 9.2 | 6.4 / 10.0 | 13.0 / 19.2 |
| `masters_cut` | 100 | 100 | 100 | 6.0 / 9.1 | 6.4 / 10.2 | 13.0 / 19.2 |
| `end_cut` | 100 | 100 | 100 | 7.6 / 13.1 | 8.8 / 17.1 | 16.1 / 26.7 |

See also the limits of a handover.

### Campaigns

`wabp campaign` generates one scenario for each seed, simulates it and checks it. It writes `campaign.json`, and each
failed run as a scenario file that reproduces it, with the findings as comments. It exits with status 1 if a run
failed. The result does not depend on the number of threads.

| Option | Meaning |
|---|---|
| `--class NAME,...` | See below; default `mixed`. |
| `--runs`, `--faults`, `--handovers`, `--orders` | Continue until all of these are reached. |
| `--seed` | The first run's seed. Give machines disjoint ranges to divide a campaign. |
| `--substations MIN MAX` | Area size, drawn log-uniformly. |
| `--one-core-percent N` | The share of CTs with one core. Default: 0, 100 and 25 in turn, by the seed. |
| `--strict`, `--misses` | Fail on an avoidable miss; also write each scenario that has a miss. |
| `--threads`, `--max-failures` | Default: every core; stop after 100 failed runs. |

A `mixed` run has one to three areas of 7 to 30 substations (one run in 20: up to 120), and a storm of 3 to 8 s with up
to two faults a second for each substation. A random subset of all scenario actions overlaps it. In half of the areas, up to 12
substations also drift by up to 5,000 ppm, mostly under a lasting asymmetry of up to 5 ms. Half of the areas get blocks and
shadow mode, often aimed at a fault amid cuts, failovers, power losses and replaced disks; a fault that they inhibit is not
eligible. In a quarter of the runs, a line or a substation is also removed and added again. Every failure is then repaired and every order lifted.
After 2.4 s each area must clear one more fault on time, be fully protected, and have equal logs. Events that
find no target are skipped and counted.

A `classic` run resembles a hand-written scenario, on one or two areas of 12 to 40 substations (one run in 5: up to 120).
It has one fault on any kind of line or a bus, with up to two of: a stuck breaker, CT saturation, primary clearing, a reclose
and an evolving type. Half of the runs add a swing, an overload, a failed instrument, an open end, a related fault or a storm,
and 60% a node, disk, clock or network failure. Run it with `--strict`.

In both classes, the kills and pauses of an odd seed have `scope = "host"`. `WABP_FAILURE_SCOPE` selects one scope for every seed and class.

`campaign.json` also counts the wrong decisions that no breaker executed, as `unexecuted_wrong_decision_count`. `--misses` writes
those scenarios too. `refused_as_unexplained_count` is the number of faults that only the reporter of last resort found. Every healthy trip is a violation, so `excused_healthy_trip_count` is 0.

The other classes have paths of 2 to 9 ms, 0.2 ms of jitter and 0.1% loss in bursts of 2. Except in `storm`, each line
fault, of up to 50 ohm, comes with one failure.

| Class | Failure |
|---|---|
| `storm` | None; 20 faults a second. |
| `holder_crash`, `holder_pause`, `holder_isolation`, `standby_crash` | In half of the cases before or between the decision's commands; otherwise 0 to 22 ms after inception. |
| `holder_*_slow_standby` | The same, with 6 ms added to every path of the standby. |
| `grid_change` | A line or a substation is removed and added again in a storm, with blocks and, in some runs, a master's crash. |
| `zone_move` | A tie line, a substation or a whole area moves to another area and back, with the code of `wabp rollout`, racing orders, kills, lost disks, crashed commands and aborts. It has checks of its own instead of the promise checker: no trip under a confirmed order, no block lost or revived, and every zone armed within 2 s. Repeat a failure with `--seed N --runs 1`. |
| `two_networks` | The `mixed` scenario of the same seed on two networks, with up to four cuts of either an area. In a third of the runs, a quarter of the nodes have one address. |
| `network_cut` | On two networks, a link at the faulted line or the whole first network is cut 0 to 25 ms before each fault. |
| `lasting_paths` | A storm under up to four cuts or delays of 3 to 1,000 ms, mostly one-way, that each last 1.5 to 8 s. |
| `staggered_steps` | Every clock steps by one offset of 0.1 to 2 s, back in two of three runs, at instants up to 1 s apart. Faults occur throughout, and at the steps and their repeated readings. |
| `stations` | Overlapping faults on and beside the listed switches of a grid with `station_layouts = "mixed"`: with breakers open for maintenance, isolated lines, stuck breakers, saturation and recloses. Run it with `--one-core-percent 0`. |
| `station_failures` | The same, each with one failed core, VT or position input, or a late position. In a quarter of the runs a station also loses its DC supply. |
| `backup_duty` | Overlapping faults with a trip delay of 100 to 256 ms. Main protection fails for a tenth, and clears a fifth of the others around the delay's end. With `mixed` layouts, stuck breakers, single-pole and three-pole recloses, failed trip inputs, zones in shadow mode and master failures. |
| `dead_station` | Ten times, a station loses its DC supply, and one of its buses or lines has a fault of 0 to 20 ohm. `dead_stations` in `campaign.json` counts the stage's trips. |
| `silent_station` | The station is only cut off or killed: its relays clear a fault within the delay, a fault behind a far end outlasts it, or the grid swings. Four in ten have a failed core or VT. |
| `masters_cut`, `end_cut` | The masters are cut from each other, or one of them from one end of the line: up to 300 ms before the fault, or during its decision. |

### Mutation check

`tools/mutation_check.py` copies the tree, applies one mutant of `tools/mutants.toml` at a time, and requires that the
mixed campaign, or the scenario or test suite that the mutant names, finds a violation. The unmodified copy must pass the same runs. No mutant exists in the product.

| Removed | Violated | First failing seed |
|---|---|---|
| The substation's stale-epoch check | P1 | 9 |
| The required-set check, in both master and substation | P1, P4, P6 | 2 |
| The deadline check | P4 | 1 |
| The witness's wait for its last grant to expire | P5 | 1 |
| The epoch's derivation from the master's clock alone | P5 | 2 |
| 15 rules against faulty nodes and failed sends, one at a time | | Each has a test suite |
| The sync before a confirmation | P3 | 1 |
| Thirteen rules of orders, one at a time | P7 | At most 39, or in the scenario that the mutant names |
| Two rules of the transfer of orders, one at a time | | Each has a test suite |
| The end of breaker-failure timers at a backward clock step | P6 | Has a scenario |
| Nine rules of gaps and refusals, one at a time | P4 | Each has a scenario |
| Five rules of grid changes, one at a time | P1, P4, P7 | Each has a scenario; three need `--strict` |
