# The cost of a tick

## Problem

The aim was 1.7 cores for an idle area of 88 substations with its testbed, and 3.5 in a storm; the whole grid needs about that to run in real time on
32 cores. With bids every 2 ms, 0.6.0 took 2.3 to 2.4 on four cores, and 5.4 to 5.9 on seven. Half of each was in the substations: 14 us a tick when idle, and 33 in a storm.

## Limits

A terminal with two cores needs about 600 floating-point operations a tick. Callgrind counted 9,800 instructions in the monitors, and 2,400 around them.
With a 1 MB cache it counted 600 misses for each substation's tick in a simulated storm, the masters' included. A wake-up costs 7 us and a send 5 us, so a storm's
88,000 wake-ups and about 85,000 datagrams, each sent twice, take 1.5 cores before any computation.

## Method

Single runs on the shared VM differed by a factor of two. Two methods resolved 1 to 2%:

- **Simulator:** all variants run at once on one core, and their user times are compared.
- **Real processes:** even and odd substations run different variants, and are swapped in a second run.

Each change that was kept gave byte-identical simulator output, or for the estimator the same output of `protection_study`.

## Changes

| Change | Its own effect | Kept |
|---|---|---|
| `-fno-math-errno` for the monitors | Instructions -6% | yes |
| `-O3` for them, which unrolls the loops over three phases | Instructions -11%; with the former, simulator -5% | yes |
| Higher inlining limits and `-fno-trapping-math` | Instructions -5%; simulator -2%; code +160 kB | no |
| AVX2; no vectorization at all | Simulator 0%; +1% | no |
| Each core's magnitudes and distorted phases computed once, and two copies of its reading removed | Instructions -12%; simulator -5% | yes |
| Prefetching the monitors and the history's slot before a tick | Simulator -4.5%; real storm -2% | yes |
| No zeroing of an unused 800-byte `std::optional`; no branch on the sign of noise | Together 1.5% of the profile; not timed alone | yes |
| No local rule evaluation while a pickup is already covered | 1% of a storm's profile; within the noise | yes |
| Prefetching the simulated instruments, their noise and the recording's slot | Real storm -0.6%; simulator +1% | no |
| The heap on a huge page | Real storm -4.5%, for 2 MB or more of memory | no |
| No recording for a replacement (an upper bound) | Real storm -4%; see substation-memory.md | no |
| An idle substation reads no ticks when only a datagram woke it | Real idle -4.6%. It changes what a heartbeat reports, and gains nothing with Sampled Values | no |

The wrong guess was that instructions or cache misses dominate. A quarter fewer instructions saved about a tenth of the time, and prefetching another twentieth.
On real processes the same code takes about twice as long as in the simulator, and neither prefetching nor a huge page removes that. Cold branch predictors and instruction caches
are the likely rest; this VM has no performance counters to show it.

### The phasor estimator

It was half of `protection_study storm --fourier`, and serves Sampled Values too. Each channel's history has 25 kB, and its profile was cache misses.

| Change | Time of the study |
|---|---|
| Prefetching the entries that a tick overwrites or reads | -16% |
| A cache of the rotations that all channels share | -7%; no effect without waveforms |
| Writing an entry without first copying its predecessor | -4% |
| All three, measured together | -20% |

### The watchdog

It polled every 0.25 ms for two reasons, and took 0.09 cores, on the holder's core if the host has one. It now waits on the master's robust mutex, so an exit wakes it
at once. The master publishes the time of its heartbeat, so a poll every 1 ms dates a stall as well as before; once a poll sees no progress, it polls every 0.25 ms again.
That takes 0.025 cores. A longer sleep would hide a stall of the host, which must not count as the master's. The revocation itself is unchanged, so the models are too.

## Results

The aim was missed. The gains above only paid for what the nodes have gained since 0.6.0, such as coded blocks, the interlock and the disturbance recorder.
These are alternating runs on an idle VM, of 88 substations with bids every 2 ms. The figures are cores, from each thread's run time over 2 s.

| | ca42e91 (0.6.0) | 8a9f8b8 |
|---|---|---|
| Idle, on four cores | 2.35, 2.39, 2.46 | 2.44, 2.73, 2.61 |
| Its substations / emulator / masters / witnesses / watchdogs, median | 1.31 / 0.41 / 0.31 / 0.19 / 0.08 | 1.42 / 0.46 / 0.39 / 0.20 / 0.03 |
| 20 faults a second, on seven cores | 5.86, 6.26, 6.11 | 5.60, 6.35, 6.14 |
| The same parts | 3.09 / 1.13 / 1.07 / 0.32 / 0.10 | 3.17 / 0.99 / 1.16 / 0.32 / 0.03 |
| On time there, of 66; the others were late | 64, 61, 60 | 58, 50, 49 |

The last row is worse than 0.6.0's, and was not traced; those seven cores were 80 to 90% busy. On 32 cores, ca42e91 and 454cf6f both had all 66 on time in three runs.
The whole grid does not start in real time on 32 cores. At 8a9f8b8, a run of 1,050 substations did not reach its scenario either.

## What stands in the way

A storm's substation has no function of the program above 3%. Its time is 60% in the program, 18% in `sendmsg`, 12% in its wait and 4% in `recvmmsg`. The emulator spends 66% in
its socket calls. Three designs remain, none built:

- **A cheap test for a quiet tick,** which skips the monitors. Their decaying peaks, trends and hold timers would then differ, so it changes which faults trip. An exact replay at the next
  disturbance saves nothing, because each idle frame and checkpoint needs one too.
- **Vectors across terminals.** The monitors branch on each core's state, in 8,000 lines. The compiler's own vectorization gains 1%.
- **Fewer datagrams,** which is a matter of the wire format.

With ample cores, the emulator wakes 25,000 times a second to keep its lateness under 0.1 ms. The same area then takes 4.2 cores idle and 8.4 in a storm, by design.
