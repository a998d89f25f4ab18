# Making a refusal final

The outage refusals and their three notices, which the later sections describe, were replaced; see coverage-intervals.md.

## Problem

A campaign of 1,002,625 faults had four runs with a P2 violation and seven with a P4 violation. Five locks and timers had
been added one by one (refusal-rule.md). Each depended on what one master had received, and the checker exempted refusals
made while a fault was masked.

| Seeds | Cause |
|---|---|
| 414090 | The rule took the current of two opening, tripped ends for a reclose. A master that had been paused decided that second window. |
| 408061 | Inferred from the fault types, not traced: a fault between two phases masks another while every phase keeps 0.5 pu to ground, which released the lock. |
| 422011 | A master without authority, cut off for 39 ms, refused a masked fault. The holder knew nothing of it. |
| 409150, 421066 | Passed to the checker. In the first, it matched a window that a clock far ahead had dated. |
| 410141 | A backward clock step left the rate limiter in the future, so the standby dropped every datagram for 740 ms. |
| 424013, 414108, 422079 | A short bus fault lost its supply, and the re-energized bus cancelled the candidate. |
| 415227 | An open CT hid a line fault. The bus was refused, but the refusal named no substation. |
| 414110 | 0.44 pu under 2 pu of through current read as healthy. |

## Options rejected on paper

A node without frames cannot tell a fault from none, and a node with frames cannot tell a masked fault from none. Something
has to give.

| Option | Why not |
|---|---|
| Trip only within 90 ms of a tick that was healthy under voltage | Needs no message, but loses every fault behind a stuck breaker's undervoltage, and every switch onto a fault after an outage. |
| Keep the lock in the substations | One end cannot see that a line's fault is over, and the master that refuses is the one that cannot reach them. |
| Call a standby's refusal provisional | Changes the checker, not what the operator reads. |
| Write every pickup to disk at once | The only way to lose no report when every node crashes. It puts a sync on most of an area's substations at each fault's inception. |

## Chosen

docs/refusals.md has the rules. A decision needs a proof of when its fault did not yet exist, and a bound on every node's
refusals; silence counts as the worst case. The locks, their timeouts and the 65 ms rule are gone. The proof takes two spare
bits of each checkpoint, so no stored format changed. Release 0.1.0 counts the two new messages as malformed.

| Step, mixed campaign | Runs | On time before, % | After, % |
|---|---|---|---|
| Proof only at over 0.5 pu | 200 | 94.26 | 90.70 |
| The same | 24 | 94.90 | 93.01 |
| Also under an undervoltage that has not risen since (kept) | 24 | 94.90 | 96.04 |
| Also binding refusals from 32 ms before the fault, and notices for each zone; measured together, on another generator | 684 | 92.96 | 93.35 |

The first guess was that 0.5% of faults begin in a long undervoltage. In these dense storms the holder refused 3%. The
remedy was hindsight: a masked fault returns only when the voltage rises, and a new one makes it fall. About 1% of the mixed
campaign's faults are still refused by a holder because they may have been refused or decided. With a holder killed in
mid-decision every 1.5 s in storms on 40 substations, none of 7,200 faults failed `--strict`, before or after.

## What went wrong on the way

| Mistake | Found by | Fix |
|---|---|---|
| One latest start for all zones in the notice | Reasoning: a dead substation would restrict the standby everywhere | 64 entries |
| Candidates and refusals shared those entries, so the holder's open candidate read as an older refusal | 14 of 5,500 classic runs: a slow bus fault with a failover | Candidates are listed apart |
| The timers were constants | The equipment tests, whose deadline is 1 s, refused every fault | They scale with the settings |
| A blown VT fuse read as masking | Classic runs | Only with overcurrent |
| A refusal for a stuck breaker without current (written, then removed) | It would have preceded the trip when the current returned | The timer is postponed instead |
| Reading the clock fault alarm as "restarted", and counting implausible ticks as frames | Seed 701083 | Outages are reported in the masters' time |

## Campaigns

The checker had no exemption for masked faults, and the generator now also fails all substations at once.

| Seeds from | Faults | P2 | Runs with P4 | What they were |
|---|---|---|---|---|
| 600,000 | 1,003,401 | 0 | 5 | Two breaker-failure timers dropped; a fault while all substations were down; masters and substations crashed 118 and 69 ms apart |
| 700,000 | 1,002,607 | 0 | 4 | Area-wide clock steps with a restart; 3 ms of fault current inside a 50 ms reroute; a dropped timer; a simulator error in drift |
| 800,000 | 1,004,069 | 0 | 5 | Four of that simulator error; both masters killed while all substations were down |
| 900,000 | 1,002,947 | 0 | 2 | Both masters killed while all substations were down (924080); a breaker-failure stage after a reclose (910035), probably wrongly demanded, since the testbed frees a stuck breaker after the first clearance |

No campaign was clean. Each of the first three found a new way to leave a fault unreported, so more probably remain.

## Left alone

- A second fault can hold a phase on slope 2 until the healthy checkpoint has left the records: 1 in 62,000 storm faults,
  and 1 in 3,600 in areas of 10 to 30 substations. Starting a window at a restrained checkpoint would trip these, and also CT errors
  that had been restrained for long.
- A reclose after 20 ms of dead time is often refused, because no checkpoint shows the zone healthy.
- A `contradictory_evidence` refusal whose explanation shows both ends open looked spurious. In the one record examined it
  began 377 ms after a refused fault, when local relays clear: apparently that fault's decaying current. The stored frames are from the end of
  the window. It was not reproduced.
- A refusal covers a second fault that begins over 32 ms into its window only if that fault is not tripped. Binding it would
  forbid trips for a window after every disturbance that any node missed.

## Two reports that a substation lost

- `--replace` discarded a pickup that no master had received, before the old process had logged its refusal. The replacement now
  waits until a master has confirmed the pickup's first frame or the refusal is logged.
- The independent check saw an unreported fault when both ends stalled repeatedly while both masters were down. A gap in the
  measurements is logged one window at a time, and a second gap was dropped until the first was complete. The gaps now merge.

## A saturated master

With 360 substations both masters fell up to 3 s behind their sockets. Refusals follow the receive time of the last datagram
read, and replication shares the socket, so 4 of 800 faults were unreported when the run ended and 21 decisions had one copy.

The master now drops unread frames that are older than a window. Two other thresholds were considered and not built. Dropping
down to an empty queue would let later frames trip on time, but it restarts the deadline, which the promises forbid. Dropping at
once would also discard the backlog of a pause, from which a master still logs its decisions; so it waits 250 ms. In virtual
time, with half the processor that the idle frames need, neither master had reported a fault 1 s after it; now both logs hold
both refusals.

## When every node crashes

Seeds 616093, 820021 and 924080 were first documented as outside P4. They differ: the masters died 75 ms after inception and
the substations 69 ms later; the masters died with a deferred refusal 426 ms old; and the only master restarted during an
outage of all substations. In each, a restarted master assumed an outage of only 150 ms.

| Option, on paper | Why not |
|---|---|
| Write deferred refusals at once, as substations do | Fixes one seed of three. |
| Write a liveness mark periodically | A sync on every node forever, and a new stored format. |
| Assume an outage of 10 s, with one refusal for each window | 111 entries for each zone at each of its ends after every planned restart, and still nothing for a longer outage. |

Chosen: the master's last log entry bounds what it can have lost, and a restarted substation refuses that whole interval in one entry
for each zone. The entry's final time already implies the interval's end, so no stored format changed, and the masters' bound on
refusals holds as it was. The three seeds and three minimal scenarios pass. The cost is a refusal of time that the peer
did observe, when one master and a substation restart within about a second.

At first the checker accepted such an entry for any fault inside it. A review showed that this hid a fault that running nodes had ignored, and
that the campaign's final repair often causes one. It now counts only if every node that had to report the fault failed. That alone
rejected true reports in 12 of the runs below, mostly because a master had just restarted; a start-up, a wrong clock and an unmeasured
fault now count too.

In 699 random runs that kill and restart both masters and most or all substations, with every kind of disk, 54 had an unreported fault
before and 3 after. In those three the first master to return had an empty or old disk. Sending the notice to substations with a good clock
too should fix at least one, but every `--replace` before a master's restart would then be refused as an outage.

## When the masters lose their disks too

That design rested on a master's disk, although the substation is the node that knows of its own restart. Its log was empty in a quiet area,
so it could not tell a restart from its commissioning. It now logs an entry at each start and hourly, and refuses the time since its last entry
unless a master confirms that it ran throughout.

| Option, on paper | Why not |
|---|---|
| Refuse at every start | Every new area would begin with a refusal of each zone. |
| Refuse at every restart | The same for each planned restart beside running masters. |
| Let a master without history send a `RestartNotice` too | Silence would still mean "nothing was lost", so it fails if no master returns. |

A scratch generator kills both masters and one, seven or all substations from 250 ms before a fault to 150 ms after it. It restarts each once or twice, in any
order and with any kind of disk; some disks stall, and some masters never return. The cells count runs with an unreported fault, of 700.

| | Substations kept their disks | Substations had an empty or old disk |
|---|---|---|
| 0.3.0 | 14 | 23 |
| Entry with the first epoch; an empty master counts any merged entry as history | 1 | 18 |
| Also an entry at the start (kept) | 0 | 9 |
| Fresh seeds: 0.3.0 | 16 | 24 |
| Fresh seeds: kept | 0 | 10 |

In each remaining run, no master returned with its disk intact, and the substations had an empty disk or, once, an old one twice in a row. Such an area
looks like a new one. An outage of over 10 s beside a running master now also ends in an interval entry. A pause of over 10 s is still cut
off, because the interval entry means "before this process started".

## A clock that was behind hid final refusals

A reader omits a refusal whose final time is up to 5 s ahead of its clock, since a substation logs one early. The check under load (seed 4100043) stepped both masters back by 3 s. Their answers then
had 79 rows instead of 96, inside the checked range and without a gap. Release 0.6.0 does the same. A master now compares with its clock less the distrusted error, and no reader
omits a refusal that the log's own coverage has passed. `AdminService.ClockThatIsBehindHidesNoFinalRefusal` tests the first rule; no test covers the second.

## Details at 4ae4ff9c

From `docs/refusals.md` of that commit.

### When a master refuses

A zone gets a candidate window when:

- a terminal is disturbed, in either direction, and a record is missing or bad;
- a terminal's current changed during a gap of over 8 ms in its records, unless the zone is a bus and the next record shows that it stayed balanced; or
- a terminal is disturbed, and the differential operates without a trip or exceeds the shunt bound, 0.34 pu and 8.5% of the through current.

Complete records without a fault cancel the candidate, unless it had over 0.34 pu of differential current, or the zone is
now open or de-energized and 20 ms have passed. Nor do they if one end pointed towards a branch while another had bad quality for 20 ms, or lost that many frames of an overcurrent that has ended. This master's decision of the same fault cancels it too, and that of a later one postpones it past the command deadline. If only the peer decided the fault, the candidate takes the executed window, and the history merges its refusal into the decision. Otherwise the master refuses it when it
closes, and consecutive windows cover a longer disturbance. A fault that has tripped the rule opens no further candidate while its current flows without interruption, for up to 1 s.
It is interrupted once the differential current of its faulted phases, or the bus's mismatch, has been absent for 10 ms, even in records of bad quality.
After that, a terminal that still reports the trip cancels no candidate.

### When a substation refuses

A substation refuses, as `no_holder`, a zone whose terminal picked up, unless it hears a holder and a master's heartbeat confirms
that it received the window's frames and that its report, if one is needed, is durable.

| Cause | Written |
|---|---|
| Both masters are silent | 105 ms after they fell silent (250 ms if one was already silent), so at once during a longer outage |
| No holder, no master received the frames, or none has the same zone (`config_mismatch`) | Within 340 ms |
| A master's report waits for its disk | Within 2 s |

Congestion or a stalled host can hold up the confirmations of masters that did receive the frames. Queries therefore omit such a refusal once the masters cover the substation throughout
its window: their logs then hold the report of any fault. The entry stays in the log, and still forbids a later trip.

If its clock has stepped by 1.05 s or more since it was last trusted, it dates the refusal without those steps. A clock that was never trusted, and is
that far behind or over 5 s ahead, is corrected by the masters' heartbeats. Under a distrusted clock, and in time that a step repeats, the reason is `bad_quality`, which is never omitted.

A master whose disk is 1 s behind confirms without it, except the windows up to its latest refusal or unconfirmed decision in that
substation's zones. An executed decision needs no master's disk, because the breaker logs hold it.

### When a master may decide

A master needs a tick at which the present fault did not exist. Complete records or their checkpoints prove one if the
differential is healthy and, at every closed terminal:

- each phase-to-ground and phase-to-phase voltage was over 0.5 pu; or
- each lower voltage has not risen since, so that a fault masked then would still be masked; or
- the undervoltage had lasted 3 s, or is that of a failed VT without overcurrent.

It decides only if all of these hold:

1. No refusal whose window starts later than 42 ms before that tick can become final before the command's deadline.
2. It has seen no other window trip since the zone was last isolated or healthy under voltage.
3. The peer cannot have commanded another window: this master has held authority since that tick, or has lost no records that
   could hide one, or the peer's first notice after the handover shows no decision of the zone since that tick.

Otherwise it refuses with `window_closed`. These conditions do not affect a fault that is decided within 32 ms of its
window's start in a zone that was healthy under voltage. They affect one that is unmasked after a handover, a gap or a
refusal. Breaker-failure stages are exempt, because a timer in the substation fixes their window.
