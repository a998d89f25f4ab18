# An error of a transformer's angle tripped its sound phase

**Found by** a developer (a model), who wrote the test for a tap that cannot be measured. With sound VTs too, 3 degrees tripped the
transformer 30 ms into an external fault between two phases.

**Cause.** An angle turns the positive and the negative sequence in opposite directions. In the phase without fault current their errors add,
and that phase has no restraint. The code assumed that the slope covers 20%, and ignored errors under 6%. With a failed VT, a factor stayed verified
as long as a load flowed. A transformer between two substations had no bound at all.

**Fix.** Every known error joins the error bound, in proportion to the smaller end's largest phase.

| Where | Error |
|---|---|
| Within a substation (`TapTracker`) | The larger of what the voltages and the currents show; the latter moves by 20% in 100 ms at most, so a fault does not hide itself. One step of 12 degrees is added without usable voltages, and always 12% of the negative sequence |
| Between substations (`may_be_remote_tap_error`) | What the checkpoints' currents show, and one step; 60 degrees without load |

A step of 6 degrees was tried first, and left trips under load with steps of 12.

**Cost.** None on 780 transient cases. Without a measured tap, a fault under 26% of the through current is refused, and under 125% if no load preceded it.

**Limit.** An unmeasured error of over 60 degrees has [its own fix](unverified-angle-over-60-degrees.md).

**Test.** `UnmeasuredTapTest`. All four instances failed without the fix.
