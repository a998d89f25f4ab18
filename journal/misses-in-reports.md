# Misses in percentiles, and their causes

## Percentiles

A miss has no latency, so the distributions left it out: 9 misses in 1,000 faults gave a maximum of 14.7 ms. Scripts read
`report.json`, so the question was what a percentile holds when it falls on a miss.

| Value | Why not |
|---|---|
| null | jq and JavaScript evaluate `null <= 15` as true, which is the same wrong answer |
| A string | It breaks arithmetic, and is also not over 15 in JavaScript |
| `1e999` | nlohmann/json refuses to parse it |
| The deadline, the window or the backup relay's time | It looks like a measurement, and may be under a real latency from inception |

`1e9` stays a number and fails every limit. The mean stays that of the on-time faults, and `on_time_max` keeps the measured maximum. Every
distribution ranks a miss last, even the master's latency of a late fault, which was measured: one rule is easier to trust than five.

## Causes

The report took the reason of any refusal that overlapped the fault, and preferred a master's.

- With paths of 14 to 19 ms, 4 of 5 late faults read `contradictory_evidence` in 0.4.0. A late fault was decided, so no refusal explains it.
  It now has the substation's verdict.
- In a storm of 120 faults with six outages of both masters, 2 of 47 refusals read `no_holder`, and 22 `contradictory_evidence`: a restarted
  master had refused the fault's last currents. My first idea, to prefer the earliest window, fails where the master's
  first window lies within 90 ms of inception. Preferring reporters that ran at inception, then windows near it, gives 45 of 47. The other two
  faults began after the masters had returned.

`miss_cause` took the first condition that it found, and instruments came first. With two CT cores a failed one need not cause anything,
so it is now named after the other cause, not in its place.
