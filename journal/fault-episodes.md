# One episode for each fault of a delayed zone

## Problem

With a trip delay, a zone had one timer, one window and one candidate. A fault that followed another took over all three. A sweep of 60 runs, each with six such sequences, showed how often:

| 0.7.0, seeds 0 to 59 | Count |
|---|---|
| Trips before the delay, by up to 91 ms | 52 |
| Faults neither decided nor refused | 45 |
| Rows missing from the history | 104 |

## Options

| For | Option | Verdict |
|---|---|---|
| The window | Only the master's timer separates the faults | Rejected: the first window closes before the second delay ends, so the backup would be refused |
| | Each record carries the last interruption of each pole | Not built. It needs 6 bytes in every record and log, and the largest command already limits the delay |
| | The rule reads the interruption from the checkpoints and the present currents | Chosen. It stays a pure function of one tick, and no format changes. For a dead time too short to hold a checkpoint, the terminal discards the earlier ones, as it did after wabp's own trips |
| The timer | One for each episode | Rejected: the decaying phasor of one phase overlaps the rise of another, so the largest current never falls |
| | One for each phase | Chosen. A fault that moves to other phases within one window keeps the first one's |
| The row | The candidate, as before | Rejected: it is one slot, and absorbed everything for 116 ms |
| | A list of clearances, each logged when its window closes | Chosen. No trip can follow, so it needs no deferral and forbids nothing. Logging at once would race with a lagging holder |

The history separates two windows if one master reported both, and the first is a clearance. An episode that operated and ends without that proof becomes a candidate that healthy records cannot answer.

## Wrong guesses

| First version | Result | Now |
|---|---|---|
| Any current that returns in a pole is a reclose | A load of 0.047 pu crossed the detector and restarted the delay four times | It must be an overcurrent, within 64 ms of the last |
| A phase without current in any checkpoint is open | Beside a fault, 8 bits round a load to 0, and evolving faults tripped late | Only healthy checkpoints count |
| A phase that ends as others begin was cleared | 20 of 98 evolving faults had two rows | It needs a pause of 9 ms, or the loss of the phase's load |
| A returning current is a new episode | The end of a masked fault read `cleared_by_main` after 378 ms | It keeps the first onset while an undervoltage or a residual current has lasted |
| A one-core bus is faulted only while it flags a mismatch | The flag lapses after 128 ms, with the same result | The flag only starts the episode |
| `Tick::max()` compared with a time in nanoseconds | An overflow gave a clearance that was never due, and held the coverage back | Those constants are in milliseconds |

The checker took an earlier fault's clearance for the report of the next one. It no longer does.

## Result and cost

On seeds 0 to 99 of that sweep, no trip was early and no fault unreported. In 48 runs of `backup_duty` with two cores, 502 faults tripped on time instead of 501, and 47 were refused instead of 62.

## Left open

- On a line without load, two faults under 9 ms apart share a row. A fault that moves to other phases there restarts its delay, which cost up to 65 ms in 5 of 47 evolving faults.
- From waveforms, the opening of a pole can restrain the differential for 60 ms. The delay counts from its operation, so about 1 in 20 second faults is refused, and 1 in 15 trips 45 to 80 ms later.
- A fault under 8.5% of a through current starts no episode. That was the untraced seed 910157 of `backup_duty`: 0.7 pu under 9.5 pu.
