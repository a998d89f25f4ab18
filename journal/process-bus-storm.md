# A storm over Sampled Values and GOOSE

## Problem

Storms ran only on simulated phasors, and the Sampled Values test had two substations and one fault. So nothing showed what the
adapters cost on the decision path, or whether the fault rule works on the real estimator's transients.

## Options

These were reasoned; only the last was built.

| Option | Why not |
|---|---|
| A small second area on Sampled Values beside the storm | It shares the machine, but no decision |
| A few of the storm's substations | The two ends of a line would have different filters, which is a false differential that no installation has |
| Samples made from the filtered phasors | Filtering twice doubles the pickup time |
| One 9-2LE stream for each terminal, one sample a frame | Over 2 million frames a second for 120 substations |
| **Every substation; samples from the unfiltered state; four samples of up to 12 inputs a frame** | Chosen: about 120,000 frames a second |

Currents get a DC offset with a time constant of 40 ms, where the estimator assumes 30 ms. The offset also follows a breaker's
opening, which a real interruption at a current zero does not have.

## Measured

One run of `run_benchmarks.py --rows monitored --quick`, at a load average of 20: 240 of 240 faults on time, no violation, and
every query and order answered. Latency above the path delay had a mean of 0.36 ms, of which 0.14 ms was in the substation, and
all 56 bolted faults with short paths tripped within 15 ms of inception.

The largest substation had 12.0 MB resident. The testbed sets `max_delay_ms = 200` so that its own stalls invalidate nothing,
and the estimator then keeps 300 ms of samples for each input instead of 105 ms.

## Memory

Each sample took 160 bytes of running integrals, so 18 inputs held 3.5 MB. Lowering `max_delay_ms` in the testbed would have
hidden that. A tick is now estimated as soon as its samples have arrived. Only one window of samples is kept, and the backlog
holds estimates in single precision. On seed 830401 the largest substation went from 10.4 to 7.6 MB.
