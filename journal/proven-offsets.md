# Only clocks with a proven offset are compared

**Problem.** A line's voltages show its ends' offset only modulo a cycle. Clock supervision was meant to exclude whole cycles, but it votes on whose clock is wrong.
An even split between two areas [left both trusted](bugs/whole-cycle-offset-tripped-lines.md), and so did a detour, and healthy lines tripped.

## Options

| Option | Result |
|---|---|
| Break the tie, and cap the allowance for queues | Fixes the two scripts. An asymmetric detour still hides a cycle, and a cap refuses right clocks behind a queue. Not built |
| The master refuses records with a large measured offset | It assumes symmetry, and a substation cannot verify it. Not built |
| Causality between the ends alone | Sound. But a line whose ends are over 12 ms apart, as after a cut, would be refused within seconds |
| The ends count the cycles of the grid's voltage | Sound on any path, but a dead line or a restart loses the count. The chosen design is its cheaper form |
| **Causality for the first proof, and the voltages to continue it** | Chosen |

The bound is an interval of the offset. A round trip limits it to the longer measured delay. The angles say that the offset is near a multiple of a cycle; while the bound excludes
every multiple but 0, it shrinks to the angles' difference, about 0.3 ms. That step does not depend on the path's delay.

## Details

- **Ageing.** 2,000 ppm, for two daemons at the prescribed 1,000 ppm. The alignment's 10,000 ppm would have ended a proof in 1.3 s, and needed four times the probes.
  Faster slews are measured against the raw clock instead. A proof lasts 6 s with voltages, and 2 s on a path of 9 ms without them.
- **Each end accounts for its own steps,** so a line needs both proofs. My first idea counted a step twice. By calculation that fails if the two proofs have different ages: 17.3 ms passed.
  A weight of 13 leaves the other end at most 1 ms. `OffsetBoundTest.BothEndsAreProvenOnlyWhileTheirOffsetIsVisible` checks 1.2 million random states.
- **Relays** are the masters and witnesses, because both ends have keys for them, so the answer can take the probe's route. A neighbor of one end need not know the other.
  A first proof through a master needs both paths to sum to under 13 ms, about what a trip without the direct path needs anyway.
- **The mark** is a spare code of the checkpoint's angle. It is covered by the record's tag, adds no byte, and changes no stored format. The rule reads it as `misaligned`, which already has an alarm and a status.

## Cost

The probes replace those that supervised the direct path, at the same rate, and are about 25 bytes longer. A far end that is down gets 20 probes a second, and as many relayed ones.
40 runs of `backup_duty` from seed 850190 had 252 faults on time before and after.
30 runs of `mixed` from seed 9900000, with the other fixes of that day too, had 1,780 of 2,630 on time against 1,781 of 2,628.

After a restart or a step, a line stays refused while no route between its ends is under 13 ms (up to 15 ms with voltages). That takes a cut and a restart together.

## Sweep

`bench/clocks/offset_sweep.py WABP --seed 440000 --runs 1000` on e5a5b4db: offsets of up to three cycles, by a step or a drift of 1,000 to 10,000 ppm, 483 at 50 Hz and 498 with detours. Each run has 8 faults of buses and lines.

| Wrong clocks | Runs | Healthy trips | On time | Late | Refused | Runs with another violation |
|---|---|---|---|---|---|---|
| One node | 307 | 0 | 2,136 | 5 | 315 | 0 |
| Half an area | 334 | 0 | 1,427 | 214 | 1,031 | 17 |
| A whole area | 359 | 0 | 1,904 | 147 | 821 | 0 |

Release 0.7.0 tripped healthy lines in 2 of the first 16 runs. 15 of the 17 runs had only [false violations](bugs/false-violations-under-wrong-clocks.md) of the checker. Seeds 440065 and 440363 still report [an epoch ahead of its clock](bugs/split-clocks-raise-the-epoch-lead-twice.md).
The runs list 178,588 refused windows of healthy zones: while its clock is distrusted, a substation refuses every zone at each disturbance. The sweep has no dead-station stage, and so missed [that trip](bugs/clock-error-tripped-a-silent-station.md).

With `--right-clocks --seed 450000 --runs 150`, 77 of them beside a standby 6 ms slower, neither build refused any of 1,200 faults. 24 were late, all behind a detour, against 27 with 0.7.0.

100 further runs from seed 460000, on 41444048, had no healthy trip and no violation.
