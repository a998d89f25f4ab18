# Handover within the deadline

## Problem

The holder dies with a fault's last required frame in hand. The trip must still arrive within 15 ms, and the two masters
must never hold authority together. All figures are from a shared 32-core AMD EPYC VM, with paths of 2 to 9 ms, 0.2 ms of
jitter and 0.1% loss in bursts of two.

## Three designs on the same scenarios

`wabp campaign --class holder_crash,holder_crash_slow_standby --runs 8 --seed 101`, with the area size drawn from 60 to
120: 400 faults a cell. The share on time counts faults whose command path is under 14 ms. The alternatives are
`bench/handover/*.patch`.

| Design | Crash | Crash, standby 6 ms slower |
|---|---|---|
| Timeout, then an election at the witnesses | 44.5% | 41.9% |
| Witnesses push grants to a standing bid | 63.5% | 41.9% |
| Pushed grants and staged decisions | 100% | 100% |

About 38% of the faults need no handover, because the random crash came after the holder had sent its commands. So the
election saves about one in ten of the rest, pushing grants four in ten, and with the slower standby neither saves any.

## From 81% to the target

The first campaign, on areas of 10 to 40 substations, had 651 of 800 crashes on time, where a closed-form model on an
ideal 120-substation area had promised 99.5%. I suspected the timers. Evaluating that model on the real plans showed that
even a zero timeout and a zero margin would leave 16% of the lines of a 10-substation area late. The masters were 4 to
6 ms apart, so the standby's deadline could start that long before the holder's, and no witness was near both.

Share of lines that are late at the worst crash instant, closed form, 30 plans a size:

| Master sites | Timeout, margin | 10 substations | 20 | 40 | 120 |
|---|---|---|---|---|---|
| By worst path delay | 2, 4 ms | 45.1% | 35.2% | 18.6% | 3.4% |
| By worst path delay | 1.25, 3 ms | 32.5% | 24.0% | 8.9% | 0.8% |
| Also by handover time | 2, 4 ms | 23.6% | 6.4% | 0.6% | 0.0% |
| Also by handover time | 1.25, 3 ms | 10.9% | 1.7% | 0.0% | 0.0% |

On 360 plans of 60 to 120 substations (109,850 pairs of line and holder), 114 were late with the old timers, 92 with only
the shorter margin, 4 with only the shorter timeout, and none with both; the slowest took 14.34 ms.

Both changes brought the campaign on 10 to 40 substations to 98.9%. Over four fifths of the remaining crash misses are in
areas of 10 to 13, where the third-nearest witness is 4.5 ms away: its last grant ends 12 ms after the crash. Three
witnesses instead of five would halve that (5.8% against 10.9% in closed form), but would tolerate only one failure, so
five stayed.

## Needless handovers

A short timeout turns every host stall into a handover. The lease has to be short all the time, because it cannot be
revoked, but the switch is urgent only while a decision waits. So the standby's bids name its staged targets, and without
one the witnesses wait 15 ms. That is also what made the 1.25 ms timeout affordable.

My first version kept the short timeout armed whenever the standby's notice could be late. In simulation that cost
nothing. On real processes, a 12-substation area fell 0.15 ms on the wrong side of the threshold and had 66 to 318
handovers in 20 s, in five runs on a loaded host. The condition now also requires a standby that is slower than the
holder. The same scenario then had none in three runs of 19 s, with 229 to 744 host stalls of up to 18 ms in each. An
idle timeout of 4 ms also had none, in two quieter runs, so those runs do not show what the length of 15 ms adds.

Two cases still hand over on stalls. A standby that is 6 ms slower took over, and handed back, three times in 19 s. Two
storms of 140 faults, with 2,324 and 1,321 stalls, had 88 and 53 needless handovers, and 138 and 140 faults on time.

## Bugs and wrong guesses

| Symptom | Found by | Cause |
|---|---|---|
| With one witness dead, a two-to-two split outlasted the vacancy timeout | Scripted test | Each master answered the other's epoch with a higher one, and each new epoch restarted the witness's timer. It now runs from the last change of master |
| An epoch fell, in 3 of 1,920 histories; none in the next 12,000 | Random failures | A witness computed its epoch floor from a clock that had stepped forward. Epochs then ran ahead of time, and the next restarted witness's floor was too low |
| A slow new holder at once handed back to a dead peer | Scripted test | It had been counting the peer as better while still the standby |
| A relayed command arrived stale, after the new holder's deadline; 2 in 6,000 cuts | Campaign | A planned handover overtook it. Commands in flight now defer the handover |
| All paths got 3 ms longer, and a fault was late | Simulation | Grants arrived expired until the master had reported the new delay. The witness now also uses the bid's own delay; that fault takes 12.6 ms |
| With 2 ms of jitter, 40 handovers in 50 decisions; now none up to 5 ms | Independent check, then a test | Gaps between bids exceeded the fixed timeout. Witnesses now add the measured jitter |
| After the holder's paths got 6 ms longer, a handover made its commands stale | Independent check | Witnesses switched for a staged decision that expired before their grants did. They no longer do. In 2,400 pauses on 10 to 13 substations this gave 8% fewer handovers, and 121 late faults against 105, which is within the sampling error |

`spec/grants.pml` found no further error: 546,934 states with three failures and 2,606,719 with four.
