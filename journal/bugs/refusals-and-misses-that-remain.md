# Refusals and misses that had no traced cause

**Found by** the project's own campaigns and runs, up to release 0.7.0.

**Traced.** The final fault of `staggered_steps` 6502523, 6503152 and 6503590, and of `mixed` 9100067, is refused as `contradictory_evidence`. The clock steps are not the cause.
Each is a bolted three-phase fault at 95% to 99% of a line, in a grid with one-core CTs, and none is refused with two cores. On the first three lines, a fault at 98%
is refused without any other event, and one at 50% trips. That is the known limit of one core next to an end without infeed.

**Open.**

| Symptom | Cause | Test (expected failure) |
|---|---|---|
| That limit | One core cannot tell such a fault from its own failure | `simulation.KnownMisses.OneCoreRefusesAFaultNextToAnEndWithoutInfeed` |
| A line fault is refused as `alignment_unverified` beside a failed VT | Nothing proves that the ends' clocks agree | `simulation.KnownMisses.FaultIsRefusedBesideAFailedVt` |
| Stations with listed switches miss about 1.5% of their faults. In `stations` 49500, a double busbar's fault of 27 ohm is refused a second after two breakers opened elsewhere | Not traced. It trips with either breaker alone open, and the case needs no saturation, loss or wrong position | `simulation.RemainingLimits.ResistiveFaultOfADoubleBusbarTripsAfterTwoBreakersOpenedElsewhere` |
| A phase shifter's fault with two infeeds is refused | Its angle has not been measured | `replay.SecondCores/UnmeasuredTapTwoCoreTest.FaultWithTwoInfeedsTripsAtAnUnverifiedAngle/true` |

**The misses in stations.** Of 96 in 5,025 faults with nothing failed, 52 are faults of buses, 28 of transformers and 16 of lines. 58 saturate a CT, and 66 follow or overlap another fault.
Seven refusals of double busbars were traced. Four began in a bay's transfer, while its tie carried too little to be proven. In one the coupler's CT was saturated, and in two a tie that reads open fitted the currents.
Each is the price of [surviving one wrong position](../wrong-disconnector-positions.md), so none was changed.

**Not reproduced,** and so without a test:

- One kill of the holder's process in mid-decision was refused as `window_closed` on real processes, and its record is lost. `wabp campaign --class holder_crash --substations 8 16 --seed 7070101 --runs 60` had 3,000 of 3,000 faults on time.
- Earlier builds had 27 further rows for 150 dead-station faults, a first row after 350 ms during a swing, and a gap of 385 ms at a grid change. Six bolted bus faults of dead stations, in generated grids of 20 substations, each gave one row. The other two were not tried again.
