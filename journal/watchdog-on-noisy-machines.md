# The watchdog on noisy machines

## Problem

On [32 machines](where-the-time-goes.md#failures-on-the-same-32-machines), 58 of 120 faults whose decision a pause interrupted were missed, against 40 with 0.6.0. After kills it was 44 of 120, against 13% of the other faults.

0.6.0 changed its holder every 130 ms there, so some of its pauses hit a master that had just lost authority, and its short leases served some that the watchdog left. With long leases the watchdog is the only fast handover, and four of its defects showed.

## The trace

I listed each run's commands, grants, claims and verdicts by time.

| Seen | Cause |
|---|---|
| About 20 of the 58 had their handover 17 to 60 ms late | No revocation. About half came within 1 s of that watchdog's previous one. For the others the record does not tell whether the peer seemed silent, seemed to lack one of 120 substations, or the watchdog was late itself |
| A grant left 0.5 ms after a kill, a staged decision waited, and 13 ms later neither target had released it | The watchdog sent 4 × 121 datagrams in 4 ms, and after a stall another 121 each millisecond. A host's tunnel passes roughly 25,000 a second (estimated from its bit rate), and the copies for near substations overtake the first for a far one |
| The standby's evidence came 2 to 5 ms before the holder's | Its deadline runs from then. 3.3 ms of waiting, the holder's path and 2 ms of real network did not fit in the rest |

Of the waiting decisions with under 120 grants scheduled ahead of their own, over three quarters were released (84 cases). With over 120 it was between a half and three quarters (36), and with over 240 under half (7). Far targets also have less slack, so that alone proves little; the model below tests it.

Wrong guesses: the watchdog's sleep and its lease of 4 ms. Together they delayed a grant's start from 3.4 to 4.2 ms after the stall, but the grant needs a path delay to arrive anyway.

## Changes

| Change | Why it is safe to make |
|---|---|
| **Urgent substations first.** The master marks the senders of urgent frames and each decision's targets in the shared page. They and the peer get every copy and extension, and the others the first step once | That step now also covers a slow standby's staged decisions, until its own commands would be in time |
| **A revocation every 200 ms**, not every second | Outside a decision, the threshold already follows the stalls' tail. The area has no standby for at most a fifth of the time |
| **1.25 ms in a decision**, plus the peer's extra delay, up to the former 3 ms | The witnesses use the same timeout under a short lease |
| **In a decision, the peer need reach only its targets.** The threshold is then 3 ms if it lacks another substation | A certain miss outweighs a possible one |
| **The peer's silence takes the adapted timeout longer** | A quiet network adds under 1 ms |

Exclusion does not depend on when the watchdog revokes or on who receives its grant: `spec/peer_grant.pml` permits a revocation at any time, and lets each node ignore any grant.
It and `spec/replaced_process.pml` were run again without an error (38.5 and 6.8 million states).

## Measurements

`bench/hosts/noisy_hosts.py --noise 0.7 --delay-ms 3.5 10.5 --failure pause --failure-interval-ms 600`, with each change behind a temporary switch. That interval meets the old limit of one second more often than the machines did.

| 20 substations, seeds 1 to 6 | Missed of 187 interrupted | Of the 2,213 others | Handovers |
|---|---|---|---|
| Before | 49 | 137 | 285 |
| Only the limit of 200 ms | 34 | 142 | 310 |
| Only the threshold | 45 | 135 | 288 |
| Only the targets | 46 | 137 | 289 |
| Only the silence | 48 | 132 | 288 |
| All five | 26 | 123 | 294 |

Alone, the last three are within chance: each cause that remains still loses the fault.

The simulator charges nothing for a burst. For the next table, a temporary queue after the path delay passed one datagram of each master every 40 µs. That gave the machines' share of misses, 56% against 48%.

| 120 substations | Interrupted faults missed | The others missed | Handovers |
|---|---|---|---|
| Pauses, seeds 1 to 4: before | 69 of 123 | 135 of 1,477 | 141 |
| All but the urgent substations | 46 | 139 | 146 |
| All five | 27 | 119 | 166 |
| Kills each second, seeds 1 to 6: before | 36 of 110 | 423 of 2,290 | 173 |
| All five | 31 | 423 | 220 |

Without failures, 12 substations and seeds 100 to 107 gave 152 and 156 misses of 3,170, and 144 and 153 handovers.

## What stands in the way after kills

On the machines, 15 of 60 were missed beside an equal standby, and 29 of 60 beside the slow one. Of those 29, 23 had an injected command path of 12.4 ms or more, to which the real network adds 2 ms at the median.
No handover helps them. They alone are 19% of the 120, where the aim allows 29%.

| Not built | Why |
|---|---|
| The master leaves each command in the shared page, and the watchdog sends it | It would win the test, whose trigger fires at the first send. A real crash falls into those 20 µs almost never |
| The short threshold from a zone's first pickup | In a storm that is a tenth of the time, so by calculation noise would revoke about once a second. Only 1 of 107 misses in the machines' storms lacked authority |
| A later deadline for the successor | The deadline runs from the sender's last required frame |

## Handing over to the quieter master

In one run of pauses, a master's host lost 6 to 21% of its time to stalls for 16 s, and its peer's 1 to 2%; in one of kills it was 30% against 0.1% for 8 s. Both then have long leases, so nothing moved authority.

Each bid now states the share of the last second by which the master's bids were late. A holder hands over if its share is twice its peer's plus 4 points, unless the peer's round trips are 2 ms longer.
The tail would not do: it lasts for minutes, and one burst a second raises it as much as a third of the time stolen.

| 12 substations, seeds 100 to 107, about 3,170 faults | Missed before | With it | Handovers before | With it |
|---|---|---|---|---|
| Equal masters | 156 | 154 | 153 | 153 |
| `--primary-noise 4` | 202 | 183 | 164 | 168 |

It has not run on real machines.
