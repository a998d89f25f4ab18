# Latency from inception over Sampled Values

## Problem

In a storm on real processes, 70.9% of bolted faults with paths of up to 11 ms met 15 ms from inception (goal 95%), and 85.4% of those up to 9.5 ms
(goal 99%). A single fault is detected in 2.3 ms, so I expected the loss in the merging unit's batching, the adapter, held frames or the noisy host.
That guess was wrong.

## The limit

A frame must reach a master, and the command must return. From inception, a trip therefore takes the detection time plus two path delays, whatever the software does.
With 3 ms for detection, 15 ms needs paths that add to at most 12 ms. Two paths of 9 ms take 18 ms alone.

## Stages

The report gained `detection_time_ms`, and `protection_study` gained `--fourier`, which runs the same waveforms and estimator in virtual time.
At paths of 11 ms, all stages together have 4 ms.

| Stage | Finding |
|---|---|
| The merging unit's batch, tick alignment, the second core | A frame ends with the sample at the tick, and a tick is released when its last stream has reached it. Nothing waits for a timer |
| The frame sender | 1 of 908 deciding frames was not urgent |
| From the tick to the master, above the path | p50 0.75 ms on one 8-core VM, including the switchyard, the estimator, the emulator and up to 0.2 ms of jitter |
| From the master to the acceptance, above the path | p50 0.39 ms |
| The rule | Over 3 ms for 17.7% of bolted faults, with a cluster at 25 to 29 ms |

Of 88 slow faults, 59 waited for the through bound and 28 for the error bound. At 20 faults a second, most lines hold the through bound of an earlier
external fault. It applies only to a distorted phase, but a new fault's own transient is distortion to a Fourier filter. If the fault's current stays
under twice the earlier peak, the line waits for a cycle and the distortion's hold time. Simulated phasors have no harmonics, which is why they reach 99%.

## Options in the rule

Each row alone, on the same 498 bolted faults of eight storms in 120 substations, near 7dd9c6a.

| Variant | Over 3 ms | Over 4 ms | Healthy trips in `failure_sweep --fourier --dc-offset --coincident` |
|---|---|---|---|
| The rule | 17.7% | 11.8% | 0 of 38,400 |
| Directions from the replica current, so that a fault's own peak does not enter the bound | 16.9% | 11.2% | Not run |
| No through bound while every end has seen the latest event in front; a voltage onset starts an event | 13.7% | 9.0% | 0 of 76,800 |
| The same; a current onset starts it | 13.9% | 8.8% | Not run |
| The same; either starts it | 12.4% | 7.6% | 1 of 38,400 |
| The last, after one tick instead of two | 12.4% | 7.0% | Not run |
| No through bound at all (insecure; the limit of any such change) | 8.0% | 2.6% | |
| Nor the bound for a blocked core | 6.8% | 1.8% | |

The second row was my second wrong guess: the bounds come from real earlier events, not from wrong directions. The healthy trip is case 18890, where
saturation made a current onset that pointed forward. No CT can cause a voltage onset.

The third row is `bench/protection/event_direction.patch` of commit 229a66b, which applies to 37e9640. There, on other seeds, it lowers 21.3% and 15.2% to 16.2% and 10.3%. On 945
cases of the transient test it changes no total. **It is not applied**: it weakens a restraint, does not reach the goal, and has had a quarter of the
sweep that the rule requires. In the seven slow faults that I traced, a breaker had opened or another fault had begun within the last cycle, and that event's increments outweighed the new ones, or one end had no infeed.
Subtracting their extrapolated sinusoid would work on the simulator's clean steps, but I expect it to fail on travelling waves, and did not build it.
The goal needs a rule that knows whether a CT was linear before the new fault.

## The estimator

It took 58% of the study's profile: ten binary searches and 32 sines for each waveform and tick. A search now starts where the sample rate puts it, and the
tick's mean is the difference of a running integral. The study's output is unchanged, and the share fell to 52%, or by a quarter of its time. The gain in latency is within the noise:
the median from the tick to the master was 0.75 / 0.50 / 1.17 ms before and 0.68 / 0.54 / 1.22 ms after, on three VMs.

## Real processes

Paths of up to 11 ms, then up to 9.5 ms. docs/internals/benchmarks.md has the final runs.

| Setup | Within 15 ms | Stalls; the longest |
|---|---|---|
| One VM, 24 / 40 / 60 substations, 20 faults a second | 64 / 51 / 18%; 61 / 77 / 25% | About 200 a run; 102 ms. The cores were 77 to 100% busy, and the last run was invalid |
| One VM, 16 substations, 3 faults a second, three runs, before and after the estimator's change | 90% of 61 and 87% of 63; 92% and 88% | 54 to 2,836; 60 ms |
| The same with `--emulator-cores 2`, which dedicates cores | Worse: 1.0 to 2.0 ms in the median from the tick to the master | Up to 55; 21 ms |
| Nine VMs, 120 substations, four runs near 7dd9c6a | 40 / 68 / 52 / 45%; 58 / 81 / 58 / 55% | 835 to 4,875; 12 ms |

Three more runs on nine VMs could not be judged, because I released the machines before the masters' records had been copied. The same mistake lost two
one-machine reports. The full area has not run on one idle machine with enough cores.
