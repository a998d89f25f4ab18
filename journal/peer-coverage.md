# A peer's coverage supersedes a master's refusal

## Problem

On 32 busy machines, a storm of 400 faults left 188 refusals of healthy zones. Of its 201 refusal entries, 189 were the standby's `missing_frames`, for frames that the holder had.

## Options

Only the last was built.

| Option | Result |
|---|---|
| The standby logs no `missing_frames` | A fault that only the standby partly saw loses its row, and the holder's own refusals remain. |
| The masters agree before they refuse | Changes when a refusal is final, and so the rule that no trip follows one. Does nothing for stored logs. |
| Omit the refusal if the merged coverage has each substation | Wrong: if each master lacked another end, neither judged the line. |
| **Omit it if the peer alone covers each substation** | No format or message changes, and the logs of 0.7.0 gain too. |

Reading the code showed three more conditions:

- Coverage bridges 55 ms without frames, so both masters can cover a window and both refuse it. Each would supersede the other. The peer must have no refusal within a window length and the trip delay.
- A master covers substations, not zones. During a grid change the peer's catalog must have the zone, with the same terminals.
- A refusal starts at most 64 ms before the end of its gap, so the coverage must begin that much earlier.

A tester found a fourth: with a trip delay, [a short gap of the peer erased a fault's only row](bugs/peer-with-a-short-gap-erased-a-row.md). Such zones were excluded at first.
Masters now report that fault, and say so with the member `kDelayedFaultsId` of each coverage entry, so only the coverage of 0.7.0 remains excluded.

The checker applies the same rule with its own code, so a real fault that loses its row violates P4.

## Results

No run had a violation.

| Run | Faults | Refusal entries | Listed refusals of healthy zones |
|---|---|---|---|
| The recorded storm on 32 machines | 400 | 201, in 188 healthy windows | 0 |
| 30 substations, three cut from the standby every 0.5 s, three seeds | 600 | 2,891 | 0 |
| The same from the primary | 600 | 2,890 | 0 |
| `noisy_hosts.py`, seeds 1 and 2 | 800 | 19 | 0 |
| The same with twice the noise, seed 3 | 400 | 70 | 2 |
| Noise of 1.5, and a kill of the holder's host every 1.5 s, seed 11 | 400 | 180 | 3 |
| The recorded 40 kills of the holder's host | 1,220 | 1,086 healthy windows | 734 |

The last row remains high, because a master that is down covers nothing.

## Logs of earlier releases

`bench/log/compare_release_rows.py RELEASE 4101 4102 4103`, for each of 0.4.0 to 0.7.0, with the [summary](log-summary.md)'s commit: storms with cuts and kills in 16 substations.
The releases list 3,623 rows. 910 of their ids are now part of another row or superseded, and `wabp explain` finds each of them. All 576 faults keep a row.

## Cost

A query reads one more second on each side of its range. On the logs of a storm that 0.7.0 ran on real processes, on a busy host, `wabp decisions` took 0.26 to 0.28 s before and 0.24 to 0.33 s after,
and its `missing_frames` rows fell from 309 to 25. The peer's coverage follows a window by up to 1.5 s, and until then a live query shows one master's `missing_frames` as `unconfirmed`.
Hiding the row for that time was rejected: an answer would be `complete` without a real fault's only row.
