# Double busbars

## Problem

A bay of a double busbar moves between busbars under load, so the CTs of each busbar's sum change without a new plan. Position inputs are late, stuck
or missing. A sum over the wrong CTs reads load as a fault, and a right sum with wrong positions trips the wrong breakers.

## Options

| Option | Why not |
|---|---|
| A zone and a monitor for each busbar, with the other busbar's CTs masked, and a check zone | The textbook design. A transfer steps the masked currents, which every superimposed element, checkpoint and core comparison reads as an event. A terminal would also be in two bus zones at the master |
| One zone with the coupler as two cancelling terminals | It needs no new code, but the coupler's current of an internal fault counts twice as restraint, and reads as an outflow |
| One voltage for the zone, from whichever busbar is live | With the coupler open, a line's charging current would be compensated with another busbar's voltage |
| Chosen: one zone that is the check zone, and a selection among its breakers | Blocks and settings cannot tell the busbars apart, and a line is refused during a fault of the other busbar |

The rule, the window and the master are unchanged. Each busbar has a `BusMonitor` of all bays with its own VT, so a bay that moves finds a monitor with its whole
history. That doubles the measurement work of such a bus. The substation latches the selection for the window, and sends it as a mask of 4 bytes, so every
sufficient set of frames gives the same breakers.

## The selection

Positions propose, and currents decide. Each way to move one bay is tested like the inputs themselves: it must balance the loads before the fault, and leave exactly one part
unbalanced in it. Changes of current are tested, which removes the errors of the load.

The first version passed the 13 faults that were worked out from the diagram. In 2,200 campaign faults (seeds 5000 to 5049 of both station classes) it opened too many or too few breakers in five runs:

| Case | Cause | Change |
|---|---|---|
| No failure; a stuck breaker with a saturated CT | Moving a healthy bay happened to cancel the saturation error | A correction needs loads that contradict the inputs |
| A selector reads closed late, on a weak bay | It fitted on either busbar, and the union of both was tripped | A corrected bay must carry load; otherwise refuse |
| A selector wrongly reads closed, and a CT saturates | A tie explains any currents | With a nonlinear CT, a tie must show in the load |
| A real tie, twice | A tie carries a third of the difference of two infeeds, which stayed within a tolerance of 15% | 5%, the composite error of class 5P. A larger error now costs a refusal |

In the next 1,779 faults (seeds 6000 to 6039), three real ties were still overruled, and the other busbar's bays stayed closed. With parallel circuits on alternate busbars a tie carries no current, in the load
and in the fault alike. Never overruling a tie would refuse every bus fault beside one failed position input. It is now overruled only if the bay's and the
coupler's currents are in another ratio in the load than in the fault, and otherwise refused. One more tie, between passive bays, showed that this ratio needs an error bound.

With the ratio test, seeds 7000 to 7069 gave 2,858 faults and one wrong selection: an idle bay whose two selectors both read late.

Seeds 8000 to 8049 (2,392 faults) gave a healthy trip. The reference was kept through disturbances, for the breaker-failure stage, and still showed a tie that had since opened
behind a late position. A bus fault now uses the latest reference, and a breaker failure refuses a tie that only its old reference shows.

Seeds 9000 to 9069 then gave 2,956 faults and no healthy trip. Without failures 1,478 of 1,517 were on time, 18 late and 21 refused; with them 1,236 of 1,439. These
count all layouts. One selection omitted a breaker: that of an unloaded transformer, whose selector wrongly read open.

## What remained

An idle tie that read open, a tie that had just opened, and a bay without current still selected wrong breakers. [They are now refused](wrong-disconnector-positions.md).

## A standing false alarm

Every double busbar raised `bad_measurement`, which the check under load found. A healthy monitor returns `Tick::max()` as the start of its mismatch, and the comparison with a time in nanoseconds overflowed to -1 ms.
The delay now has the unit of a tick.

## Details at 4ae4ff9c

From `docs/fault-rule.md` of that commit.

### Double busbars

All bays of a double busbar form one bus zone, whose differential needs no position. The selector
disconnectors then divide it into parts, and a trip opens only the bays and couplers around the one part whose currents do not sum to zero. A
failed breaker trips the parts beside it. A bay on both busbars, or with an unknown position, joins them. Each bay uses the VT of its own busbar.

| Evidence | Result |
|---|---|
| The positions balance the load, and leave one part unbalanced in the fault | That part trips |
| They do not, or show a tie, but moving one loaded bay explains both, and no tie does | That explanation holds. After 0.6 s of unbalanced load, `bad_measurement` is raised |
| They show a tie | Both busbars trip once it carries a current that saturation cannot explain, which can take a cycle |
| A CT saturates before the differential operates | A selection that every bay fed holds for a cycle |
| Two explanations need different closed breakers, or none fits: both busbars are faulted, a CT saturates at once, or the only infeed was idle | Refused |
| A selector that reads open would carry no current if it were closed: its bay has 1.5 to 20 times the coupler's current, in the load and in the fault. With an open coupler, the busbars' voltages are equal | Refused |
| A closed bay has no current, and reads on no busbar; or its transfer may have been missed, because the coupler has under about 0.4 pu of load, or the load has shown a tie that no input did | Refused. Such a tie raises `bad_measurement` until an input changes |

A block or a setting applies to the whole zone. A fault of the second busbar during that of the first gets a window once the first is cleared.
