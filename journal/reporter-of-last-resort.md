# A reporter of last resort

## Problem

Five kinds of line fault had no trip and no refusal in 0.6.0, and the history read complete:

| Fault | Hidden by |
|---|---|
| [Gradual and balanced, beside one large reactor](bugs/fault-under-uncertain-shunt.md) | The shunt bound, and a reference angle from the line's midpoint |
| [Resistive, for under 80 ms](bugs/fault-after-far-end-opens-unreported.md) | The same bound; the active current needed two checkpoints |
| [A weak end's brief reclose](bugs/weak-end-reclose-unreported.md) | A shunt bound that assumes a full voltage |
| [Through an open CT of an unloaded line](bugs/open-ct-beside-unmetered-feeder.md) | An unmetered feeder, which balances the bus |
| [Equal infeeds behind a reversed core](bugs/reversed-core-still-hides-line-fault.md) | The preferred core, and the need for a pickup |

Each earlier remedy added a test for one waveform, and reused the fault rule's bounds. Its refusals were final, so every widening also cost trips.

## Design

`DifferentialReporter` tests the current law, and beside an unmetered feeder the voltage law, with no bound of the fault rule but that of the shunt current.
[docs/refusals.md](../docs/internals/refusals.md) has the thresholds. Its refusals are never final, so a false one costs a row and no trip.
It replaces `OpenCtTracker`, `has_closed_onto_fault`, the four tests of active current, and the periodic candidate.

### Shunt current

| Option | Result |
|---|---|
| The checkpoints' midpoint angle, as before | It cannot separate one reactor's current, turned by the load angle, from a fault |
| Learning the susceptance | Not built: it needs the voltages too, and must forget at each switching |
| **The sum of the active power at each end's own voltage (chosen)** | Shunts absorb none, in any state. It needs 6 bytes at ends with over 0.1 pu of shunt current |

Two mistakes showed in the existing controls:

- An opening cable was reported. Its voltage was masked at the position's change, while its current was still in the phasor filter. The voltage now stays until that current has gone.
- Two reactors of 400 Mvar with 3 degrees of instrument error read 0.4 pu of active current. The larger of the through current and the shunt bound was just too little restraint under load, so they add in quadrature.

### Which core

The first design took any core's sum. Rows for healthy zones with two cores, during single instrument failures:

| Cores that count | Added rows |
|---|---|
| Any valid core of a bus | 52% |
| Not one that the substation has identified as failed | 38% |
| **Nor one that reads under 95% of its partner (chosen)** | 14% |

An open or saturated core can hide a fault only by reading too little, and its partner then counts. What remains is mostly reversed cores during an external fault, which
[read like a hidden one](bugs/reversed-core-hid-line-fault.md). A core with a gain above 1 could hide a gradual fault whose outfeed happens to cancel it; load identifies such a core first.

A first version excused every mismatch that `is_mismatch_a_rotation` accepted. That function reads the preferred cores, whose sum a reversed core makes 0, so the reversed core still hid its fault.

### Voltages of a far end with two cores

A far end cannot know that the other has one core and no bus sum. Sending its voltages at each disturbed tick raised the mean record of a storm from 66.5 to 72.0 bytes,
and 3 of 100 faults were late on paths of 10 Mbit/s. It sends them at every eighth tick instead, which gives 67.5 bytes and no late fault, and the reporter skips the ticks between.

### Voltages of an undisturbed end

At first an end sent its voltages only while it was disturbed. A fault behind a failed single core that rose over 6 s never disturbed the far end, and had no row.

| Option | Result |
|---|---|
| The checkpoints' voltage angle, which every record has | Not built: it lacks the magnitude, which a fault on an inductive line mostly changes |
| Voltages in every idle frame | Not built: about 17 bytes for each line end at 60 frames a second |
| Only where the far end has one core | Not built: a substation does not know another's equipment |
| **Every closed line end, at each multiple of 50 ms (chosen)** | A third of the idle frames. Two samples fit the reporter's longest gap of 55 ms |

A tick without those voltages can now show a fault by its currents, but cannot end an interval. That one rule replaces the special case for two cores. The periodic scan
reads the newest complete tick, which in a streaming area is rarely a multiple of 50, so it also reads the latest such multiple.

The trip rule sees these voltages too. On 16 mixed runs from the seed 61000000 with 60% single cores, 2,720 faults were on time before and 2,740 after, and neither had a healthy trip
or an unreported fault. A storm of 60 faults with 70% single cores had 60 rows with both. The change moved `narrow_paths.toml` from 99 to 100 of 100 on time, by chance, so that test has its original assertion again.

### Merging into a later trip

| Option | Why not |
|---|---|
| Log the row only when the differential ends | A standing fault would have none, and the history's coverage could not advance |
| Merge every such row into a trip within 1 s | It would hide a separate, earlier fault |
| **Log the refusal again when the zone trips while still unexplained (chosen)** | The entry's time proves the link. The history reads 1 s further ahead |

## Results

The five expected failures pass. On commit a49ab79 and on 0.6.0, `emt_run.py judge` ran 1,350 transient cases of the seed 88001, and `inject --max-cases 200 --count 4000`
ran 4,048 single failures on them. The choice of cores above was tuned on failures of the same set. Neither version had a healthy trip or a missed fault.

| | Faults | Tripped, 0.6.0 / now | Rows for healthy zones, 0.6.0 / now |
|---|---|---|---|
| Two cores | 1,047 | 997 / 997 | 1,723 / 1,813 (+5.2%) |
| One core | 1,047 | 642 / 642 | 2,377 / 2,444 (+2.8%) |
| Two cores, one failure | 2,669 | 2,583 / 2,583 | 4,549 / 5,055 (+11.1%) |
| One core, one failure | 2,669 | 1,296 / 1,293 | 10,417 / 10,807 (+3.7%) |

The three lost trips were not traced. The reporter restrains no trip, so the likely cause is the [rule for open poles](bugs/spurious-current-with-open-pole-trips-line.md).

The reporter alone found no fault in those cases, nor among the 8,574 of `wabp campaign --seed 32000000 --runs 60`, of which none was unreported. Their faults are mostly sudden
and heavy, so the fault rule sees them. Its gain shows only in the replay tests of the five kinds. It added 463 lines to measurement, protection and decision, and removed 432.

## What stays unreported

- A [flashover through an open one-core CT](bugs/flashover-through-an-open-ct.md) has the readings of a fault in the next zone.
- A fault under 8.5% of the through and shunt current, or one behind a failed single core that changes the voltage across the line by under 3%, is within the [instruments' class errors](bugs/fault-within-class-error.md).

## Details at 4ae4ff9c

From `docs/refusals.md` of that commit.

### The reporter of last resort

Each master also checks every line, transformer and bus section without the fault rule's bounds, directions or pickups: at each tick of a
disturbed branch, and otherwise every 16 ms. A zone is *unexplained* while its complete, usable records meet one of these conditions for 10 ms:

| Zone | Condition |
|---|---|
| Any | With either core that is in use, a phase's differential current exceeds 0.34 pu and 8.5% of the largest current. A core that reads under 95% of the other is left out. For a bus, the substation tests this |
| Line with over 0.1 pu of shunt current at an end | The same for the part above the shunt bound at the measured voltage, or for the active power over the voltage. The shunt bound adds to the largest current in quadrature |
| Line with a one-core end beside an unmetered feeder | Between two phases, the ends give midpoint voltages that differ by over 3% plus 20% of the voltage drop (50% on a tapped line). An undisturbed end sends its voltages every 50 ms |

The current thresholds follow `pickup_milli_pu`. A mismatch that a clock error explains does not count, unless two cores disagree.

If no trip or other refusal of the zone follows within the window and the trip delay, the master logs `unexplained_differential`. It does so once, until the zone has
been under 85% of those thresholds for 40 ms. A fault that grows slowly therefore has one row, and so has a wrong CT ratio.

Such a refusal forbids no later trip. If the zone trips while it is still unexplained, the master logs the refusal again, and the history
merges it into the row of a trip that begins within 1 s of it.

No row is possible for a line fault behind a failed single core if it changes the voltage across the line by under 3%, which class 3P VTs can too.
