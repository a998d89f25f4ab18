# Phasor estimation from samples

## Problem

Sampled Values come at 4,000 or 4,800 a second, and the real records at 600 to 30,707, some with several rates. Few of
these are a whole number of samples a cycle or a tick. Fault currents carry a decaying DC offset. The phasors feed
differential sums, so two inputs must have the same transient response.

## Choice

The estimator keeps running integrals of the signal times exp(-j h w t), for h = 0, 1 and 2, and takes their difference over
exactly one cycle. That needs no resampling, and handles a lost sample as one longer trapezoid. The change of the window's
mean over an eighth of a cycle gives the DC offset's leakage, for an assumed time constant of 30 ms.

Largest error in percent for a full offset, at 50 Hz (the first row is computed with NumPy for the same window):

| Time constant, ms | 10 | 20 | 30 | 50 | 100 | 300 |
|---|---|---|---|---|---|---|
| Plain one-cycle Fourier filter | 19.4 | 17.1 | 13.9 | 9.9 | 5.6 | 2.0 |
| With the correction | 4.97 | 1.03 | 0.01 | 0.45 | 0.45 | 0.21 |

Estimating the time constant from the data would be exact for one exponential. It was not built, because it is nonlinear:
currents that sum to zero would no longer have phasors that do.

Wrong guess: I expected three lost samples to cost under 0.2%. They cost up to 0.7% at 4,000 samples a second, so three is
the limit.

## Synchronization

A stream counts only with `smpSynch` 2 (global clock). A local clock aligns one substation's streams but not the two ends of
a line. Merging units that only ever send 1 need `accepts_local_clock`.

## Real records

The 220 kV cable fault tripped both ends at the first attempt. So did the faulted line of the three-station record, but
120 ms later both of its ends reported a breaker failure, whose stage includes the healthy line's breaker. The record still
shows 21, 44 and 42 A in the line at that time, so the real breakers had apparently not opened all three poles. The
decision was right for the data, but a record cannot respond to a trip. A replay now stops 50 ms after its first trip by
default.

The three recorders' clocks differ by up to 7 s. Offsets of 1.53 and 130.11 ms align both the inception and the pre-fault
voltage angle.

## Tests with real daemons, records and captures

As the manual stated it at 4ae4ff9c.

`build/tests/equipment_tests` runs real daemons, with deadlines relaxed for slow hosts:

| Input | Result |
|---|---|
| Sampled Values of four merging units over a veth pair: a fault behind the far end, then one on the line, both with DC offset | Nothing for the first. For the second, a GOOSE trip from both ends, decoded by tshark. |
| Records of both ends of a 220 kV cable with a ground fault and a weak infeed (from oscilografia/oscilografia_TW) | Both ends trip. |
| Records of three stations around one 220 kV ground fault (from zhangsonggui/comtradeOfPython; the faulted line is model-labelled) | The faulted line trips, and the healthy line does not. |

`wabp run SCENARIO --output DIR --process-bus` runs a whole scenario through these adapters. Each substation gets a veth
pair, on which a simulated switchyard publishes 4,000 samples a second with DC offset and the breaker positions, and opens
breakers on GOOSE trips. It needs iproute2, and root or user namespaces. The run has its own network namespace, so query it
with `nsenter --target PID --net wabp status DIR`. With `--hosts` it needs root instead, and the daemons stay in the host's namespace.
A substation's clock errors are not modelled on this path.

`build/tests/adapters_tests` compares the decoders with tshark on captures of a real merging unit (from
mgadelha/Sampled_Values) and of real relays (from Ryumaxa/GOOSE_receiver). The records and captures are not in this
repository; their tests are skipped where they are absent.
