# With one core, a single failed CT tripped a healthy zone

- **Found by:** an independent tester (a model), with `tools/emt_run.py inject --cores 1`.
- **Symptom:** In 0.5.0, 206 of 10,023 single failures tripped a healthy zone. [More exclusions](one-core-gain-errors.md) left 2 of 20,592.
- **Cause:** A bus tripped once a list of failures was ruled out, so every failure outside the list tripped it. A branch trusted a zero
  bus sum, although a bus fault can cancel a CT's error in it.
- **Fix:** A zone trips only on proof that does not rest on one CT.
  - The onset, decay and saturation tests that tripped a bus are deleted. At first every bus fault was refused, as in the figures below;
    [a later proof](one-core-bus-faults-refused.md) tripped most of them, and was undone.
  - A branch's end needs the voltages whenever it reads the other ends' current with a gain of -1, or from 0 to 2.
- **Tests:** `OneCoreSweepTest.BusFaultThatCancelsTheErrorOfACtTripsNoBranch`; `FailureSweepTest.NoHealthyZoneTrips`, which had allowed three
  trips; `emt.one_core_failures`, which now covers every case. The tests that need the refused faults to trip are expected failures.

## Options and cost

On the 209 faults of seed 9911 without a clock or VT failure. Each row includes the one above.

| The voltages must clear | Refused | p50 / p99, ms |
|---|---|---|
| No further end; only the buses are refused | 88 | 5.3 / 30.6 |
| An end that reads like an open or reversed CT | 89 | 5.5 / 36.6 |
| **An end that reads like a ratio error (chosen)** | 89 | 5.5 / 36.6 |
| The same, within the ripple of the first cycle | 93 | 20.4 / 36.7 |
| Every closed end | 125 | 21.3 / 43.0 |

A wrong gain scales a waveform's ripple too, so the fourth row adds little security. A settled reading that fits only a ratio error gets
the narrow tolerance of 0.6%: with 5%, a ground fault at the documented pickup was refused under load. A healthy trip then needs a ratio
error that begins with a bus fault and cancels it exactly, and a wrong `impedance`.

With the fix, none of 29,703 CT failures (seeds 9911 to 9913 and 21001) tripped a healthy zone. The faults tripped during a CT failure fell
from 63 to 41%.
