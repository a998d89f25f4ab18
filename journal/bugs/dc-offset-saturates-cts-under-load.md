# A DC offset saturates CTs under load, and trips a healthy line or bus

**Found by** an independent tester (a model): a reclose onto a permanent fault tripped the neighboring line in 1 of 70 cases. That script was lost.
`draw_reclose_case` rebuilds the sweep, with CTs that keep their flux through the dead time. A second tester (a model) showed on real processes
that a successful reclose trips its line, and that closing a line across 12 degrees trips a bus.

**Cause.** A breaker that closes between two sources, or that clears a fault, leaves a DC offset in the load current. A core with remanence then
loses up to all of that current, with under 10% of harmonics and no overcurrent. Its twin and the CT in series saturate alike, so the cores match
and the bus balances. The offset can also outlast the 100 ms of the external latch.

**Wrong guess:** that the second shot's heavy saturation was to blame. No case tripped during a second shot. Neighboring lines tripped after a clearing or a closing,
so it is likely, but not shown, that the lost case was of this kind.

**Fix.** The estimator measures each cycle's mean. An exciting current is unipolar, so its fundamental is at most 1.41 times that mean
(`OffsetLossBound`). A bus adds the bound to its thresholds. A branch gets a bit for each phase, and must then exceed its through current.

| Step | Result |
|---|---|
| The bound alone | 3 healthy trips in 6,000 |
| 150% of the through current while a pole closes; a bus's onset must be five times the increments that have just passed through | 0 in 12,000, but four tests' weak faults were refused: a fault's own first cycle has a mean |
| Two ends must have measured a DC component; a core loses at most 2.5 times its reading, not 5 | Those tests pass. The 179 cases below pass at 1.5 too. 2 trips in 8,000 fresh cases |
| A pole counts as closing for 33 ms; a bus takes the offset that cancels in its sum, even without an onset | 0 in 6,000 fresh cases |

A bound for each phase in the record would refuse less, but takes three bytes. The terminal's error bound needs none, but would block all phases.

**Cost**, after the second step, on the 12,000 cases from seed 100000. Their CTs are harsh, with knees down to half of the fault current.

| | Before | After |
|---|---|---|
| Cases with a healthy trip | 179 | 0 |
| First faults refused | 28 | 42 |
| Their time, p50 / p99 | 2.0 / 6.3 ms | 2.0 / 8.5 ms |
| Recloses onto a fault refused, of 5,895 | 1,431 | 1,576 |
| 780 transient cases: faults refused of 591; p50 / p99 in steady state | 30; 2.4 / 9.2 ms | The same |
| Refused of 300 in a storm with `--fourier` | 1 | 2 |

The substations learned of their trips only in the second column, which may affect the recloses.
With the last steps and the restraint for current surges together, 6,000 cases from seed 300000 had 43 first faults refused, 2.9 / 14.2 ms, and 946 of 2,903
recloses refused. Their shares were not separated.

With a VT that has always been reversed, neither end might take the offset for a through current, but none of the 179 cases trips with one at B.

**Test.** `RecloseSaturationTest`.
