# The dead-station stage

**Problem.** A station that loses its DC supply is the main reason for remote backup, and wabp refused its faults: every zone there needs the station's own frames. One such fault made 28 rows, because each of its
zones was refused once in each window. Silence proves nothing, so the stage needs evidence from the far ends alone.

## How the evidence travels

| Option | Verdict |
|---|---|
| An ordinary zone whose terminals are the far ends | A command carries four remote records, and a block three tags. A station with five neighbors does not fit, and every idle frame would carry more tags. Records also lack a two-core end's voltage |
| A compact statement of each far end in the command, with tags | By estimate, seven statements fit a datagram only with samples 16 ms apart. That leaves no margin within 350 ms |
| The far ends send their recent samples to each other and to the masters (chosen) | The command carries no evidence, and each far end runs the rule on what it received. It needs the paths between neighbors, which the dry run supervises |

A report has the whole history, so the rule is a pure function of one tick's reports, any lost report is replaced 8 ms later, and a new master needs no state. A far end reports only while it does not hear the station, and
only about one delay after its current has changed. The others echo. Reports begin 32 ms early, so the echoes and the masters' vetoes add no delay.

The zone has no `terminals`. The engine, the frames and the monitors therefore ignore it, while commands, blocks, dry runs and rollouts treat it like any zone. Its window starts when the delay ends, as a breaker failure's does, so
the limit of 256 ms on trip delays does not apply. Authority and orders are unchanged.

## The rule

- **Sequences, not phases.** Lines of two voltage levels differ by a transformer's clock number, and a grounded winding is a source of zero sequence. Each far end rotates its positive and negative sequence.
- **Direction from the change.** A generator in the station feeds external faults, which is a differential. The change of positive sequence lags the earlier voltage by 0 to 90 degrees for a fault inside, and leads it by 90 or more otherwise.
- **The window's identity** is the first of the samples that pass the tests on one sample alone. The tests against an earlier sample can only refuse, so two ticks cannot give two windows.
- **The filter's memory.** A fault that is cleared exactly at the delay still has 64% of its phasor 6 ms later. Waiting a cycle would cost 14 ms. The rule instead waits 6 ms and demands 90% of the two previous samples.

## Wrong guesses

| Guess | What showed it | Fix |
|---|---|---|
| Only an import needs the margin of 1.5, since the direction excludes an export | A healthy trip in 1 of 600 silent episodes (seed 1051). The relays cleared the fault after 228 ms, the station's export fell, and a VT that had failed during the fault kept the undervoltage | Every sample must exceed the earlier exchange, or show an import or a negative sequence. Trips of dead stations stayed at 97.7% |
| Any sudden inflow deserves a refusal | 71 extra rows for 200 faults: the lines' return to service, and a second step when a CT left saturation | A closure that leaves a balanced current at a normal voltage is no fault, nor is an onset before the previous window has closed. Then 0 for 150 |
| The standby need not forward reports | By reading: a holder cut from one far end would refuse a zone that its relayed dry runs show as protected | It forwards the reports of each tripping tick |
| The simulator's record is enough for the checker | On real processes the record file omitted the zone's new field, and a correct trip read as a violation | `Topology::dead_stations` |
| Zone ids are as many as the elements | Every revision of a plan with the stage was refused as outdated | The count includes these zones |

## Two faults that read as one

The phasor filter bridges a pause of 12 ms, and overlapping faults have none. So the stage tripped a cut-off station whose relays had cleared each of two faults in time: in 121 executions over 240 such pairs on the ring example.
The checker had united overlapping faults, and now demands that one fault outlast the delay.

| Option | Verdict |
|---|---|
| Detect shorter pauses | Rejected: overlapping faults have none |
| Refuse at any change of the currents | Rejected: the far end of a faulted line opens by its own relay in most real cases, and the stage would refuse them all |
| Ignore a change that a far end's opening explains | Rejected: that is also how the first of two faults ends |
| Compare the reported sequence sums | Rejected: they add parallel lines, and have 7 bits |
| Each far end flags a step of 10% in any phase of any CT, and the delay restarts | Chosen |

The reference precedes the onset, so the history grew from 48 to 76 samples, and a far end may have 8 CTs instead of 16 to fit a datagram. A restart must come within one delay of the onset. Every tick that could trip
has then seen it, so a fault still has one window. The onset's own step lasts under 40 ms, which no breaker beats.

| Version | Far ends open within 350 ms, of 300 faults at dead stations |
|---|---|
| No restart | 289 |
| Steps of the currents | 273: a CT that leaves saturation is a step |
| Steps of the voltage drop instead, while a CT may be saturated | 289 |

The voltage was a wrong guess in part: a blown VT fuse reads a steady 0, and hid the step in seed 860012. A phase under 0.05 pu now leaves the test to the current.

**Cost.** If the far end of a faulted line opens by itself after 50 to 100 ms, the stage trips as many faults (154 of 180), about 85 ms later: those that it ends last 360 to 420 ms instead of 298 to 318.

**Fresh seeds.** None of 2,000 silent episodes (seeds from 900000) tripped, nor any of 1,200 pairs on the ring example, 60% of them beside a failed VT or core. Before the last rule on VTs,
586 of 600 faults at dead stations (from 890000) had every far end open within 350 ms.

**What no rule can tell.** Two overlapping faults at the same electrical point, such as on both busbars of a breaker-and-a-half station, give the currents of one lasting fault.
The stage then trips the cut-off station, which `KnownViolations` shows.

## Results

`wabp campaign --class dead_station,silent_station`, with a delay of 250 ms, 10 to 40 substations, and waveforms in a quarter of the runs.

| Case | Seeds | Result |
|---|---|---|
| 600 faults of 0 to 20 ohm at dead stations | 50000 to 50059 | 586 (97.7%) had every far end open within 350 ms, and 14 were refused. 439 (73%) had ended by then |
| The same, 150 faults, by kind of station | 100 to 114 | Without a generator, 113 of 114 ended after 306 to 330 ms, with a median of 320. With one, 35 of 36 were tripped, and none ended: it feeds the fault, and no far end can stop that |
| 2,500 episodes with a silent station whose relays work | 2000 to 2199, 60000 to 60049 | No trip. The first 2,000 precede the forwarding of reports |
| 23 `mixed` scenarios with the stage enabled | From 70000 | No violation |
| `wabp plan --generate 1400` | | 1,259 are eligible. Two areas own the lines of 137, and 4 have too many neighbors |

Those 150 faults made 150 rows of the stage and 27 others. The others do not name the station; those that were examined are of the far ends' own zones, and were not traced. In `scenarios/storm.toml` the stage changes neither the outcomes nor a master's traffic.

## What remains

- A fault that begins while the lines already have an undervoltage is refused.
- A station on a tie between two areas' lines would need one area to hear all its far ends.
- The record has no delivery times of reports, so the checker takes the master's word for the time of the last required one.
- The planner's link loads have the reports about one silent station at a time, and omit the probes.
- A stage that stays silent is no violation if the fault has its own row, because a weak fault shows no inflow. None of 600 faults of up to 20 ohm lacked the stage's row.
- The rule has not run on the transient test's waveforms, whose faults end after 80 ms.
