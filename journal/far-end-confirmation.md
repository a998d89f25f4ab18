# Confirming a fault with the far end's records

**Problem.** The first [persistence interlock](persistence-interlock.md) let each end of a line count how long its own current stayed changed. An external fault that began during a
pulse of 3 to 7 ms, or just after it, completed that count: 20 of 400 pulses up to 20 ms before a fault tripped a healthy zone (`pulse --timings before --seed 5`; 16 lines, 3 transformers, 1 bus).
The rule also waited about 8 ms whenever an end measured another event, which in a storm was 30% of all faults.

Transient figures are from the 1,350 cases of `generate --seed 88001 --fault-count 6 --switching-count 3 --sequence-count 4 --draws 3`, on which the thresholds were chosen.

## The floor

An arc at the far end of a line that goes out at a current zero, just as the far bus flashes over, gives the near end exactly the waveforms of a lasting fault. So no test of one end's samples closes the case,
whether of direction, shape or continuity. An end needs the far end's current from over 7 ms after the onset. The earliest safe trip signal is therefore 7 ms, plus half a tick, plus the way of that sample.

| Design | That way | Signal after the inception, with a round trip of 10 ms | Outcome |
|---|---|---|---|
| The master waits for a persistent differential | The round trip | 18.8 ms, measured earlier | Rejected: 15 ms would need a round trip under 7 ms |
| Each end fits one event to its own samples | None | 13.5 ms | Not built: by the argument above it only makes the trip rarer |
| Each end checks its distance to the fault | None | 13.5 ms for low resistances within its reach, otherwise 19 | Not built: the plan has no zero-sequence impedance, and both ends must reach |
| The master excludes a half sine by its shape | The round trip | About 15 ms, estimated | Not built: one more bound for one waveform |
| **The ends send each other their records** | One path, usually the shortest of the area | 13.6 ms with a path of 5 ms | Chosen |

The ends already had each other's addresses and keys, for relayed commands and for tags. The master still decides alone, and the exchange can only delay a command, so the models of authority and orders need no change.

## What counts as a lasting differential

**Wrong guess:** that the existing test, a differential at two instants 8 to 10 ticks apart, was safe. An external fault makes a line ring, and the instantaneous values contain its charging current, up to 6 pu on 140 km at 400 kV.
That paired with the pulse. The table replays the traces of 670 decided pulses of 3 to 7 ms, four in five of them within 15 ms before an external fault, and of 679 decided branch faults.

| The later instant must | Pulses confirmed | Faults not confirmed | Confirming tick, p50 / p99 ms |
|---|---|---|---|
| Exceed 20% of the phasor, as before | 75 | 2 | 9.5 / 12.2 |
| And the bound for saturation | 59 | 3 | 9.5 / 12.4 |
| And 60% of the phasor | 14 | 3 | 9.6 / 12.4 |
| The same, with one sign for two ticks | 1 | 3 | 9.7 / 13.1 |
| 20%, with one sign for three ticks | 1 | 3 | 9.8 / 13.9 |
| 50% for three ticks, 7 instead of 8 ticks after the earlier one (chosen) | 0 | 2 | 8.5 / 11.5 |
| The same on each end's smallest value, which would save 3 bytes | 1 | 2 | 8.5 / 11.5 |

Both unconfirmed faults lose their measurements 6 ms after the inception, at a step of the merging units' clock. A record's samples grew from 7 to 13 bytes.

Four corrections came from the sweeps and the tests:

- One of 900 pulses tripped 15 ms later, on the change of the charging current at the power frequency. The differential must now exceed the charging bound, and its phasor the pickup.
- A CT that saturates after 2 ms reports only a small rest for a cycle, and such faults were withheld. Six ticks of one sign now count at any share of the phasor, and the deciding tick serves as the earlier instant.
- "Two ends feed it" is no proof against saturation: on a teed line two ends feed an external fault. Every terminal must.
- An end that sends only after its command did so one tick before the deadline on a path of 9 ms, and that tick could be a zero crossing. It now adds three earlier records.

Four of 1,600 fresh aimed pulses still tripped after that, for two causes:

- An end that has not picked up has no samples, so a through current of 0.2 pu read as a differential. A confirming value must now exceed twice the pickup, or half the deciding phasor. A fixed floor withheld a gradual fault, whose samples hold only its growth.
- **Wrong guess:** that saturation never reverses a reading. A CT that leaves saturation reads the opposite sign for 3 ms, and the bound of a single core is a share of a phasor that is still rising. Blocking on the flag for a fault behind an end
  failed 19 replay tests, because travelling waves set that flag in real faults too. It now blocks only if the samples of the last 12 ticks also show a through current, as at a bus. For that, the unsolicited records begin 3 ms earlier.

A bus keeps its count, now by phase. A tick no longer counts while the reading of a through current has collapsed. A transformer uses the lines' test on its own records.

## Costs

A storm of 100 faults on 60 substations with paths of 2 to 9 ms (`scenarios/storm.toml` with those sizes, seed 1):

| | On time | From inception, p50 / max ms |
|---|---|---|
| The local count | 99 | 16.1 / 26.9 |
| The far end's records | 100 | 13.8 / 21.9 |
| The same with every path between substations cut | 93 | 19.9 / 25.4 |

The gain is the wait for other events, which is gone with its flag. Without the direct path, the master's repeated command comes 6 to 10 ms after the first, and the deadline leaves it a path of only 5 to 9 ms.
A new deadline for it would close that gap, but fresher frames must not restart the deadline.

On the [fresh transient cases](transient-test.md#results), the local count (927992c) tripped, withheld and refused as many faults, and gave as many rows for healthy zones. It signalled single faults
after 13.4 / 20.1 ms (p50 / p99), against 13.7 / 24.0 ms now, with the replay's 5 ms between the ends. So a quiet grid pays 0.3 ms at the median and 4 ms in the tail.

The first interlock had raised the mixed campaign's median from inception from 13.7 to 19.1 ms (`--seed 41000000`, 120 runs). The first 18 of those runs show the same, and its end:

| Build | p50 from inception, ms | On time / late / refused |
|---|---|---|
| Release 0.6.0 | 15.8 | 2,246 / 160 / 825 |
| The local count, 927992c | 20.7 | 2,226 / 154 / 854 |
| The far end's records, 85512b6 | 16.5 | 2,235 / 172 / 820 |

The campaign counts each miss as infinitely slow, and 30% of its faults miss, so its median is the 72nd percentile of the tripped ones. The wait for other events, which delayed about 30% of a storm's faults by 7 ms, therefore moved it almost fully.
That attribution rests on the storm above; the commits between these builds were not bisected.

An end that stops, or is cut off from everything, within 8 ms of the inception now also withholds the other end's trip. Until then that end's measurements equal a pulse's, so this follows from the floor.
`failures/lost_acknowledgements` cut all of one end's datagrams at the decision, and now cuts those to the masters.

[A reply to the far end](time-to-the-trip-signal.md) has since removed the 4 ms in the tail, and [the earlier instant](bugs/pulse-after-a-discharge-tripped-a-line.md) is now bounded too.

## Supervising the path

The direct path carried nothing between faults. A firewall that blocked it, which an upgrade from 0.6.0 can easily leave in place, made 7 of 100 faults late while the status showed nothing. A stateful firewall or a tunnel also forgets a silent pair.

| Option | Verdict |
|---|---|
| Make it part of the dry run, so that the line reads unprotected | Rejected: 93 of those 100 faults still trip, so the status would be wrong the other way |
| Send a record every second | Rejected: it shows one direction, and makes the far end evaluate a differential |
| The dead-station stage's probe and its answer, every second, and an alarm after 5 s | Chosen, like the channel alarm of a line differential relay. By calculation it adds about five datagrams a second to a substation's output, and none to a master's input |

## Details at 4ae4ff9c

From `docs/fault-rule.md` of that commit.

### Persistence interlock

A master decides about 3 ms after the inception, when a fault still equals a pulse from lightning or an arrester. The substations measure on while
the command travels. Each sends its trip signal once the zone's instantaneous differential has spanned 8 ticks, which no pulse of up to 7 ms does.

| Zone | The substation trips when, in one phase |
|---|---|
| Line, transformer | The differential is *persistent*: it has kept its sign for three ticks, above half its phasor and the charging bound, and 7 to 9 ticks earlier had a fifth of that phasor, and five times the charging current or the whole phasor. Or it flows 7 ms or more after the deciding tick: like that, or with one sign for six ticks, as behind saturated CTs. Unless every end feeds it, it must exceed the bound for saturation. After a through current of a fifth of its size, only that bound of two cores counts. With linear cores it is at most the load plus twice that current; otherwise the load plus five times what the smaller ends have read, or only the saturated CTs' outflow if all were linear at the decision |
| Bus | The differential has exceeded 0.07 pu and a quarter of its peak in 8 of the last 40 ticks. While the voltage changes by over 0.3 pu, the small rest that saturated CTs report counts too. No tick counts that the collapsed reading of a through current could explain |
| Breaker failure | At once |

The ends of a line send each other their records directly, every 3 ms while they see a fault nearby. Once they see a differential or have a command,
they do so at every tick, and a copy goes through a neighbor or a witness. A line therefore trips about 8.5 ms plus the path between its ends after the inception, or when the command arrives if that is later.
If that path is cut, the master repeats its command with the first persistent records. That takes about 6 ms longer, and misses the deadline if the end's path from the master exceeds about 7 ms.

The deadline includes the wait. If it passes first, the verdict is `not_persistent`. The fault is then `late` and names the substation; it is never
refused, because the other end may have tripped. A pulse of over 3 ms therefore leaves a `late` row without an execution.
