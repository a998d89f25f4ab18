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

## Details at 4ae4ff9c

From `docs/authority.md` of that commit.

### Bids and grants

1. A fit master (no backlog, frames arriving, good clock) sends each witness a `Bid` as its heartbeat. A master that is
   unfit, or has not heard a majority for 25 ms, sends a `Probe` instead.
2. A witness answers with its latest `Grant`: an epoch and an interval that ends one path delay plus `grant_margin_ms`
   after the bid arrived. It never grants one instant twice. The interval starts where the witness's unbroken run for
   that epoch started, so a late grant fills a lapse. It answers the holder once that adds a quarter of the margin: by default every second bid, and at least every fourth.
3. A master holds authority while a majority's grants cover the present, less `clock_error_bound_ms` at both ends
   and its suspected clock error.
4. An epoch is one unbroken tenure, and its parity names the master. It is the master's trusted clock when it
   first bids, plus the area's lead, in units of 0.5 µs, so no restart reuses one. Witnesses and substations refuse
   an epoch that is further ahead of their clocks. A tenure starts only on grants of witnesses that have granted no higher epoch.
5. A witness that restarts, or whose clock was bad, grants nothing for the longest possible grant (38 ms), and treats
   every epoch from before that time as granted.

A witness switches to the other master's standing bid, with no round trip, in these cases:

| Condition | `cause` in reports |
|---|---|
| A staged decision outlasts the current grant, and the holder has not claimed authority for `failure_timeout_ms` | `holder_silent` |
| The holder has not bid for `idle_failure_timeout_ms`, while the standby has | `holder_silent` |
| The holder has ended its bid at an agreed instant | `planned` |
| Neither master has claimed authority for 40 ms plus a round trip: all witnesses choose the primary | `no_holder` |
| The other master claims authority, so this witness had switched alone | none: no epoch starts |

The first epoch has the cause `startup`. A holder whose tenure cannot be continued takes a new epoch with the cause
`lease_lapsed`.

The standby's bids name the substations at which its staged decisions wait. If its mean delay exceeds the holder's by
more than 3 ms, witnesses add the excess to `failure_timeout_ms`, because its decisions arrive that much later anyway. If
it is so far away that its notice could miss the deadline, a witness does not wait for the notice in the 30 ms after it has measured an
abrupt disturbance itself. Nor does it at other times if that standby is at least 2 ms slower; it then adds at least 2 ms.

A successor waits until the holder's grants have ended. A witness therefore shortens the margin, down to
`failure_timeout_ms`, so that its grant ends 1 ms before the deadline of a decision that the standby has announced or
may be announcing.

### Planned handover

Each master measures both directions of its path to every substation: an `Appointment` states the delay of the
`Nomination` that it answers, about every 90 ms, and the least of the last three counts. A substation is *reached* if a command would arrive
0.25 ms before the deadline, and the round trip fits in three quarters of a window. So that jitter cannot move authority back and forth, a successor needs
1.25 ms, or 0.5 ms in each of the last eight samples, and a timely latest answer under 200 ms old.
A master whose bids take over 40 ms to a majority of the witnesses does not bid.

The holder hands over at an agreed instant when for 50 ms its peer has reached more substations, or for 150 ms equally many with a
mean round trip at least 4 ms shorter. A substation is subtracted if it has other settings than the master. One that received its last two decisions late within 60 s is subtracted only
between otherwise equal masters, or if most did.
The holder also hands over when an operator runs `wabp handover`, unless the peer reaches fewer substations.
After such an order, shorter delays and such rejections do not return authority until the former holder has restarted; a failure of the new holder does, and one of its paths after 150 ms.

The witnesses relay each master's
figures, so this works without a link between the masters. Commands in flight defer it by up to
150 ms. The gap is twice `clock_error_bound_ms`. A substation adopts such a planned epoch on its proof, or to release a
staged decision, and not on grants alone. The previous holder's last commands thus stay valid on a detour.

### A staged decision is not a command

The standby decides from the same frames as the holder, and sends each decision to its target substations as a
`StagedDecision` under the epoch that it bids. The substation keeps it in memory. It reaches no breaker and no breaker
log, and it is dropped when the decision has executed or its deadline has passed.

The standby cannot release it. The substation does, and only while it has grants, received directly from a majority of
the witnesses, that give the sender that epoch at the present instant. By then every grant of that majority to the old
holder has ended. A watchdog's grant also suffices. The release is the instant at which the command is issued, and all the checks of a command follow
it. Staging only lets the decision travel while the failure is being detected.

A witness sends the first grant of an epoch to the named substations four times, 0.1 ms apart, and to all others within
about 2 ms. That grant is long enough to last until the new holder's own commands arrive.

A holder whose authority has lapsed, after a stall or a route change, stages its decisions too. The grants that fill the
lapse release them.

### Peer grants

One master's promise not to command is a quorum for the other. Hearing the peer is not enough.

1. A fit master that has had no answer from a majority of the witnesses for 3.25 ms sends its peer a `PeerGrantRequest` with each bid.
2. The peer answers only if it has had none for 5.25 ms itself, and the requester has priority: it alone reaches most substations, or else it held authority last.
   A master that has been unfit for 100 ms ignores the priority.
3. A `PeerGrant` lasts 40 ms. It starts after the deadline of the granter's last staged decision, and permits every epoch above the granter's, so the grantee takes a fresh one,
   with the cause `witnesses_lost`. The granter renews it on request, at most every 3 ms.
4. The granter retires its epoch for good. It neither bids nor stages before the grant has ended, so its next epoch is higher than the grantee's.
5. After its start or a clock fault, a master neither takes an epoch nor grants for 62 ms. No node accepts a grant that ends later than that.
6. A grant also binds the master's other processes, such as its replacement on a spare host. So it starts at most 15 ms after the granting process last received a datagram, and a process
   waits the same 62 ms after its first datagram, or the first in 2 s. A node that knows a later epoch of the granter ignores the grant.

The grant carries the granter's tag for each substation, which proves the epoch like the tags of a majority. The grantee's bids claim authority, so returning or new witnesses
continue its epoch without a gap. When three of five witnesses are cut off on paths of 2 to 9 ms, the area has no holder for 11 ms (at most 16 ms in
[150 simulated cuts](bugs/late-after-lost-witnesses.md)), and a fault that is decided in that time is usually late.

### Watchdog

Each `wabp-master` starts a child process, `wabp-watchdog`, which sends the peer grant when the holder's process crashes, exits or stalls. That takes one
path delay, whereas witnesses must wait until their grants have ended. It needs no configuration, and ends with its master.

1. The two share one atomic word. By compare-and-swap, the master raises the time in it to two bid intervals ahead at each event, and to a decision's deadline before it stages
   that. It commands and claims authority only before that time.
2. The watchdog revokes by setting a flag in the same word. It then sends the peer and every substation, four times, a grant for the 40 ms after that time, which is never renewed.
   After a stall it grants that interval in steps of 1 ms, each reaching 2 ms beyond the longest recent path delay.
3. A substation releases a staged decision under that grant as under a majority's. The grant alone changes no epoch, so commands in flight stay valid.
4. A master that finds the flag retires its epoch, and takes no other before the grant has ended. If its peer is silent, it forbids further steps through a second atomic word.

The watchdog polls every 1 ms, or 0.25 ms while the master is silent, and revokes at once when the process has ended, unless rule 6 of the peer grants forbids it; keep `bid_interval_ms` under 5 for that. It revokes on a stall only after `grant_margin_ms` (or a longer `failure_timeout_ms`) of its own
uninterrupted polling, and at most once a second. Except in the first 1 ms of a decision, it also waits for the timeout that the master's own stalls give. The holder must also have seen a disturbance within a window's length, and a fit peer that reaches each of its substations
and is not silent. A master that bids sends its peer a `Probe` every 2 ms, and is silent 5.25 ms after its last one arrived.

In [3,000 simulated failures each](bugs/late-after-crash-in-decision.md) in mid-decision, 99.97% of the trips were on time after a crash on paths of 8 to 9 ms, all after a crash with 3 ms of jitter,
and 96.7% after a long stall with 4 ms of jitter.

Its datagrams leave from the master's IP address and a temporary UDP port, so a firewall must not filter a master's source port. If they are lost, or the watchdog
fails (`watchdog_failed`), the witnesses hand over as after the loss of the host.

### Faulty nodes

| One faulty node | Why authority continues |
|---|---|
| A witness reports any `highest_epoch` | It counts as one missing vote. A master without authority takes a fresh epoch at once only if no quorum can grant its own, and otherwise at most every 100 ms. |
| A substation reports any epoch or lead | A master believes it only up to what a quorum of witnesses report. It can raise the lead to 2 s, which costs at most two fresh epochs. |
| A substation sends grants or tags | They count only from a member of the receiver's witness set. |
| A witness names any set in its grants | A set counts only while the grants of two witnesses name it. |
| A substation reports any `generation`, members or holder | A master follows its peer or two substations; one substation only if it has no appointment 600 ms after its start. A generation is a clock reading, like an epoch. |
| A second process runs as a master | Each node accepts one process and raises `duplicate_node`. |
