# The persistence interlock

**Problem.** A master decides about 3 ms after an inception, when a pulse from lightning or an arrester [equals a fault](bugs/long-or-large-pulse-tripped-its-zone.md).
Three bounds covered pulses of up to 3 ms, each for one shape. With release 0.6.0, 78 of 600 random half sines of up to 7 ms tripped a healthy zone (`emt_run.py pulse`).

**Idea.** The earlier argument, that waiting for a pulse's end makes every fault late, overlooked the command's way back. The substation has 4 to 18 ms of further
samples when it arrives. So the master still decides at once, and the substation trips only once the event has shown in 8 ticks. [The manual](../docs/internals/fault-rule.md#persistence-interlock) has the rule.

The transient figures below are from `generate --seed 88001 --fault-count 6 --switching-count 3 --sequence-count 4 --draws 3`: 1,350 cases, two cores, a round trip of 10 ms.
The rule was adjusted on that set and on pulses of the seeds 1 and 2. The storm figures are from `narrow_paths.toml`: 100 faults, 20 a second, on 60 substations.

## Decisions

**The reference.** Within an event's first cycle, the increment is exactly the change from the waveform before it. The count therefore uses the increments of 16 ticks, and needs no stored waveform.
It is the same for waveform sources and the simulated one, and survives a process replacement, which replays the increments. A slower decision never needs the count, because the rule then demands a persistent differential.
Not built: summing increments over cycles, which at 60 Hz interpolates and leaves an echo of an impulse in each cycle; and a frozen phasor, from which a voltage at 0.5 Hz off nominal drifts by four times the threshold within 20 ms.

**The wait is a delay of the command.** At each tick the executor judges the held command again in full: epoch, clock, deadline, evidence and orders. To authority and orders that is a slower network, so their models need no change.
A late copy of a withheld command is answered `not_persistent`, not `past_deadline`, which the holder would count against its paths.

**A bus or a transformer counts its own differential,** since the substation has all its terminals. That needs an instantaneous value, so the simulated source now gives one for each core.

**Ends that measure nothing.** An open end sees no change. Letting it trip unchecked would send a trip signal for a pulse. Instead the master repeats the command with the first records that show a persistent differential,
and a waiting substation holds no frames back. The same releases an end whose count fails for another reason, which lets the count be strict: no pause over 2 ticks, and no quantity that was already disturbed.

**Saturation.** With the current alone, or with a voltage only while it exceeds 0.3 pu, faults that saturate a CT within 2 to 6 ms were withheld in `RecloseSaturationTest` and `CoreFailureReplayTest`.
The voltage now counts down to a quarter of its peak once that peak exceeds 0.3 pu.

**An invalid VT.** The first version lost all samples of a bus section with any invalid reading, and withheld 2 faults at a step of the merging units' clock. A line end now uses its own valid current.

## A pulse during an external fault

The external fault's current, or its clearing, can complete a local count. All rows have the interlock and the impulse bound.

| The rule demands a persistent differential | Trips by 1,000 pulses during a fault | Single faults to the signal, p50 / p99 ms | Faults tripped of 1,047 |
|---|---|---|---|
| Never: only the 3 ms bound applies | 7 | 13.5 / 19.1 | 997 |
| Always | 1 | 18.8 / 24.1 | 995 |
| While an end measures another event; first version | 5 | 13.5 / 20.9 | 997 |
| The same, corrected (chosen) | 1, before the last two changes | 13.5 / 22.9 | 997 |

The first row is this code without the call of `may_be_pulse`. It also withheld 3 of the storm's 100 faults, whose ends were already disturbed. The last row's trip is by a pulse that began with the fault. Four of the first version's five trips were within 10 ms of the external fault's clearing. They went
when both instants had to be in one phase, and a depressed voltage no longer counted.

A record carries the instantaneous change at its tick and 8 to 10 ticks earlier, in 7 bytes. So the test stays a pure function of one tick, which the substation repeats, and lost frames cannot matter.
A count of 8 ticks at the master would have needed consecutive frames, and the phasors' steps would have smeared a pulse by the 2.5 ms of the filter's DC offset rejection.
The mean record in a storm grew from 66.5 to 69.7 bytes.

| Another event is | Storm faults that take 8 ms or more to detect | Detection, p50 |
|---|---|---|
| Release 0.6.0 | 1 | 1 ms |
| Any earlier change of the current, or of a voltage that may count | 58 | 8 ms |
| That of the voltage only at a weak end; a strong end just does not count it (chosen) | 28 | 2 ms |

**Wrong guesses.** The sign of one tick's incremental power does not show an event behind the terminal: travelling waves flagged real faults, which then took 9 instead of 3 ms. The energy since the onset does.
And a just-begun external fault was weighed by its size so far, which let `PulseOnTopOfAThroughFaultsCurrentTripsNothing` trip; its onset now counts at any size.

## What it replaces, and what not

`PulseBound`, `SurgeBound` and the bus's overvoltage check are gone. A ground fault that raises the sound phases over 1.4 pu no longer waits for the arresters' bound.

`ImpulseDetector` was meant to go too, and stays, because it is also how the bound for [undeclared plant](bugs/undeclared-plant-tripped-its-zone.md) recognizes a capacitor's ringing, which outlasts any pulse.

| Variant | Single faults to the signal, p50 | Healthy trips |
|---|---|---|
| As it is | 13.5 ms | None in the replay tests |
| Only as the sign of ringing, with no bound of its own | 13.4 ms | One case of `SwitchedPlantTwoCoreTest` |
| Without the part for a surge that still flows | 12.6 ms | Switched capacitors in seven tests, with either core count |
| As the second, and without the bound for undeclared plant (500 cases) | 12.3 ms | Not run; that bound exists for them |

So the aim of 12.5 ms at the median is missed by 1 ms, for the sake of switched capacitors. The p99 is 22.9 ms, against an aim of 17 and 19.1 with release 0.6.0. It rests on six faults, and is set by detection:
heavy faults beside unmetered feeders as before, and a closing onto a fault that now takes 13 instead of 9 ms, because the differential must still flow.

## Result

None of 1,000 fresh pulses (`--seed 77`) tripped, a third of them during an external fault; 262 were decided and withheld. The same 997 faults trip as with release 0.6.0, and none is withheld.

The real record `line500_2019_CAG` is still refused with one core, and trips with two. The pulse bounds were not the cause: the differential exceeds its threshold from 5 ms on.
That leaves the one-core check for a CT's error beside unmetered feeders. Which of its conditions holds was not traced, so no change to it was tried.

## What remains

A pulse of over 3 ms trips its zone if an external fault begins during it or just after it: 18 of 189 such pulses that began up to 20 ms before a fault do, and 52 did with release 0.6.0. `LongPulseThatAnExternalFaultContinuesTripsNothing` is expected to fail.

No design with this trip time can close it for a line. With a round trip of 10 ms, an end that trips 13 ms after the onset knows the far end's current only for the first 3 ms. Until then the pulse equals an arc in the line.
After that, an external fault just beyond the far bus gives this end the currents and voltages of a fault just before that bus. So all that the end knows equals a real fault that
restrikes or spreads along the line. Only waiting for the far end's later samples tells them apart, which is the row "Always" above, at 5 ms more for every fault.
A bus or transformer has no such proof. It trips if the external fault saturates a CT, or its deep voltage change makes a small error count as the rest of a saturated CT.

A withheld pulse uses up its window. A real fault of the same zone that begins after the deadline, and before a healthy checkpoint, then has only that `late` row.

## A false violation that the changed timing exposed

Mixed campaign seed 7 failed with a deadline counted 42 ns too late. **Wrong guess:** that the later tick of a repeated command misled the checker.
`NodeTimeline::find_true_times` accepts candidates within 1 us, and that of another interval of the clock was 700 ns from the exact one, and was chosen. The more exact of two such candidates now wins.

## A refusal with one core

One storm fault on the public RTS-GMLC grid, which 0.6.0 tripped with one core, is now refused: phase to ground through 35.8 ohm, 57 ms after
another event. The one-core check clears its CTs only at ticks 2 and 3 of the fault. At exactly those ticks an end still reports the other
event, so the rule demands a differential that also flowed 8 ticks earlier. The two conditions never hold together, although the differential
exceeds its threshold throughout. The test had skipped during development, for lack of the grid.

Trusting those two ticks would let a pulse through. The remedy belongs in the one-core check, which should clear a steady fault too; why it does
not is untraced. `StormTest.TripsEveryDetectableFaultOnPublicGrids` allows that one refusal, and expects its assertion of none to fail.

An independent [review](review-of-changed-tests-after-0.6.0.md) rejected the argument under "What remains": the option "Always" is a design that
would close the case for lines, and only misses the aim from inception. That pulse is therefore an open bug.

## Replaced

[The far end's records](far-end-confirmation.md) have replaced the local count and the wait for other events. That closes the pulse above, and the refusal with one core: its two ticks trip again.
