# The boot clock measures an outage

## Problem

A whole area was down from 2.0 to 4.6 s and started with every clock 2 s behind. The nodes agreed with each other, and the history called
3 to 4 s complete. Clocks that resumed before 2.0 s left no gap at all. A correction revealed the gap only if a node ran through it.

We had argued that no design can fix this. A review refuted that: the wall clock is not a node's only input.

| Input | What it proves |
|---|---|
| The boot id and `CLOCK_BOOTTIME` | Within one boot, the wall clock minus the boot clock changes only at a step, also while no process runs |
| The kernel's `maxerror` | After a reboot, whether anything but the battery clock has set the time |

## Design

Each coverage entry of a master holds both, in three more members of 8 bytes; earlier releases ignore them. A substation marks the first interval after a restart.
Nodes log only facts, and the query draws the conclusions (`HostBoots`, `find_overwritten_restarts`). docs/clocks.md has the rules.

| Option | Result |
|---|---|
| Cover no tick before the log's end | Rejected earlier: one run that was a year ahead costs a year. It also misses clocks that resume inside the outage |
| One entry for each start instead of members in every entry | On paper: a salvage or a full queue loses it, and the entries between two steps cannot be told apart |
| Order the boots by their position in the log | On paper: a refill puts a master's former entries after its new ones |
| Take each reboot of the area as a possible correction of the previous one, and lengthen the gaps between them | Written, and dropped before it ran. With right clocks, a second blackout of 2 hours would lengthen every gap since the first by 2 hours. It missed uncorrected and slewed clocks |
| After a reboot that no master ran through, count nothing until a kernel is synchronized (chosen) | Covers uncorrected clocks, a slewed correction, and a correction during another reboot. It costs nothing if the hosts are synchronized before the masters start |

Substations log no boot clock. They trust their clocks on a master's word, and log too rarely to show when their coverage ended.

## Wrong guesses

- A gap of one tick at each substation restart inside a covered interval lay in time that the earlier process had rightly covered. It belongs at that interval's end.
- A replacement that could not continue its predecessor's interval counted as a restart. That gave needless gaps of 1 ms in 5 of 120 mixed runs, and in none of those five after the fix.
- The simulated kernel claimed synchronization under every clock error. A host that boots with a wrong clock is now unsynchronized until the correction.

## Cost

Mixed scenarios with 8 to 20 substations an area and two cores, seeds 7310000 to 7310119, with 16,211 substation-seconds. Both masters' final logs were queried.

| | Gaps of substations | Their sum | Sum of the audit's gaps |
|---|---|---|---|
| 927992c | 3,916 | 2,071 s | 246 s |
| This change's logs, read without the new members | 3,954 | 2,076 s | 246 s |
| This change | 3,994 | 2,103 s | 246 s |

The first two rows differ because other entry times change the runs. The last two include the five runs above, and differ in nine more. In each of those, a master's
host boots with a wrong clock. In the two that were traced, both masters did so beside running substations, whose coverage is then needlessly discounted until the correction.
A substation that booted early with the same wrong clock looks alike, so that stays.

## What no design can fix

Run A: all hosts lose power at t, and boot at t + a with right, synchronized clocks. Run B: they boot at t + a + d, and their time source is d behind and reports
synchronization. The boot ids are random, the boot clocks start at 0, and the wall clocks, `maxerror` and disks are equal. So every input is equal, and so are the logs and answers.
The d after the gap are covered in A and an outage in B. An answer that is right in B for every d calls no time after any such reboot complete, in A too.

The history therefore shows a gap at the outage in both runs, which in B is too short. A step that corrects the clocks in that boot lengthens it, whether or not a node runs.
A correction during the next reboot does not, because it equals a longer second outage.

## After the review

We had claimed that a correction by slewing equals a source that corrects a drift. It does not: `CLOCK_MONOTONIC_RAW` is not slewed. A master now counts each 0.1 s that is slewed at over 400 ppm as a step.
The rate lies well above a crystal's error, which would otherwise lengthen every gap for ever, and under the 500 ppm of ntpd. Logging the raw clock instead would also show a slew while no master runs,
but its drift would start a new series of entries every few minutes. Such a slew, at the documented 1,000 ppm, is at most 0.1% of that second outage.

The earliest boot was trusted without a synchronized kernel, although a reset battery clock can sort a later boot first, and an earlier release's entries can precede it. It is now trusted only if no host was ever
synchronized, and it did not boot after such entries. That remains for installations without a time daemon.

## Tests

In `HistoryClock`: `UncorrectedClocks*`, `RebootWithUncorrectedClocks*`, `CorrectionAfterAReboot*`, `SlewedCorrection*`, `CorrectionWhileNoNodeRuns*`, `WrongTimeSource*`, `RebootUnderAWrongTimeSource*` and
`SubstationsThatReboot*`. All nine fail at 927992c. Five more require that no needless gap appears. `RebootUnderAWrongTimeSourceIsAGapWhereverTheClocksResume` holds run B as an expected failure.

## Details at 4ae4ff9c

From `docs/clocks.md` of that commit.

### The history under wrong clocks

refusals.md lists the gaps that steps of a whole area leave. A single wrong clock dates no coverage:

| Case | Rule |
|---|---|
| A master distrusts its clock by over 10 ms | It logs no coverage. A query ends by its clock without the distrusted steps or, if it never trusted it, without an offset of over 1 s from a substation |
| A substation's clock is behind | A master's coverage of a run of frames begins no earlier than the first frame's arrival, and begins anew if the frames' age jumps by over 64 ms under `clock_fault`. The substation discards its own intervals while its masters show it over 10 ms behind |
| A substation repeats ticks | A pickup that the wrong clock dated suppresses no refusal of them |
| A step of at most 10 ms | Coverage continues, although the clock is distrusted |

Clocks that all start behind agree with each other. Each coverage entry of a master therefore holds its kernel's boot id, the wall clock minus
`CLOCK_BOOTTIME`, and since when the kernel has bounded its error to 0.1 s. Entries of releases up to 0.6.0 lack them.

| Between two processes of a master | Gap |
|---|---|
| The clock stepped back within one boot, and the peer did not run through the step | The whole outage, dated by the earlier clock |
| It stepped forward within one boot, or a running master saw it slewed forward at over 400 ppm | As after a step of running clocks |
| The host rebooted, and the peer did not run until its return | From the last entry until a master's kernel is synchronized. None is added if it is synchronized at the start |
| Two boots of a host cover the same ticks, or a substation's restart lies inside its coverage | Also one tick at the end of the overwritten coverage: an outage of unknown length |

Without a time daemon, the history thus stays incomplete after both masters' hosts have rebooted together.
