# A time-domain differential for faults in a storm

**Problem.** With phasors from waveforms, 15% of a storm's bolted faults took over 10 ms to detect. A new fault's own transient is distortion to the Fourier filter, and a distorted phase must exceed the
[bound that an earlier external fault left](latency-from-inception.md), which is often unlimited. The line then waits 22 to 30 ms for the distortion to end.

Figures are from `protection_study storm --fourier --substations 60 --seconds 6`, seeds 5101 to 5105: 600 faults, 318 of them bolted. A temporary patch passed its decisions through `CommandReplay`, with a round trip of 10 ms
and 5 ms between a line's ends. The conditions were chosen on these seeds.

## The floor

A trip signal needs the later of two times: detection plus the round trip, and [7.5 ms plus the path between the line's ends](far-end-confirmation.md#the-floor). Detection needs two ticks, for the bound on a clock error.
With these paths that is 12.5 ms. A detection within 5 ms meets 15 ms, so only the tail matters.

## What the slow faults have in common

The records already carry each end's instantaneous change in the last three ticks. In most of the 47 slow faults, all ends fed the line from the first ticks, and their CTs showed two of the three signs of linearity.
Saturation removes current from one reading of a through current, so it leaves that end with nothing, or with its lost load.

So the bounds for saturation and for a DC offset no longer apply to a phase in which:

- every terminal's change has had the same sign for three ticks, and at least a tenth of the largest;
- each exceeds the peak of that terminal's earlier load;
- no terminal had half of the present differential 7 to 9 ticks earlier. A CT that leaves saturation does read the opposite sign, but only after a large current;
- every CT has two cores that agree, with two of the three signs of linearity.

The pickup, the slopes and the error bounds stay. No field was added to the record.

| Each change in turn | Bolted faults over 3 / 10 ms | Faults up to 30 ohm signalled within 15 ms | Refused / withheld of 600 |
|---|---|---|---|
| The far end's records alone | 93 / 47 | 76% | 1 / 2 |
| This element, without the condition on the load | 48 / 5 | 90% | 0 / 2 |
| With it (chosen) | 51 / 7 | 90% | 0 / 3 |
| The interlock uses the measured through current | 51 / 7 | 90% | 0 / 1, seed 5105 not repeated |

The condition on the load costs two faults. It stays, because a CT that reads 0 has changed by its load, with a sign that is right half of the time.

The last row: the interlock applied the same stale bound 7 ms later, and withheld faults that this element had just decided. It has seen the samples since the decision, so with linear cores it now uses
twice the largest through current among them, plus the load. The infeed that counts for "every terminal" went from a quarter to a tenth together with the element, and was not measured alone.

A core that reverses 8 ms into a fault counts as nonlinear, and that withheld two trips of `emt.instrument_failures`. For such a CT the interlock now uses five times what all terminals but the largest have read,
because a through current shows at two terminals before it saturates one. At a bus, a CT whose cores have opposite signs no longer counts as a through current.

An early version let the largest through current since the decision count for ever. That withheld a one-core fault during a pole slip, so it now halves in 14 ticks.

## On fresh seeds

| At commit 85512b6, unless noted | Result |
|---|---|
| The same storm, seeds 6201 to 6203 | 3 of 170 bolted faults over 10 ms (1.8%; the goal is 2%, the aim 0.5%). Of 360 faults, 2 refused and none withheld; 86% of those up to 30 ohm signalled within 15 ms |
| `failure_sweep --fourier --dc-offset`, with the same element just before that commit: 7,000 `--coincident` cases, and 2,588 with `--single --min-time-to-saturate-ms 0` | No healthy decision. One bus fault among four overlapping faults had no row (`--coincident` case 7121705); that was the sweep's error. The fault was under 5% of the through current until its breakers began to open, and was then refused at 61 ms. The sweep ended it at the first listed opening, 60 ms, instead of the last, 66 ms. One model traced that, and another checked the correction |
| The [transient test](transient-test.md#results) | No healthy trip |

The failure sweep is a quarter of the 38,400 cases in which an earlier weakening of this bound showed one healthy trip. Run it at that size before trusting the element further.

## Not built

- **Faults with one infeed** are most of the rest. One end reads the fault and the other nothing, exactly as if its CT had saturated at once. Only an onset that is visible in the last two ticks would tell them apart, and at that tick the phasor is still under the bound for an impulse.
- **Dropping the bound for a surge that still flows** would gain [0.9 ms at the median](persistence-interlock.md#what-it-replaces-and-what-not) of the transient cases. A switched capacitor's steady current would then confirm the decision that its ringing caused, so the interlock would first need the bound for undeclared plant.
