# Two one-core CTs that reversed at an inception tripped their line

- **Found by:** `failure_sweep --cores 1 --paired`, in the cases 585006982 and 588008999.
- **Symptom:** Two CTs of a bus reversed as an external fault began, so the bus sum stayed 0. The healthy line tripped after 2 ms.
- **Cause:** A reversed CT reads half of the differential current, plus the earlier current that is still in its phasor filter. The rule took that from the checkpoints.
  In both cases a closure or another fault had changed it since the last checkpoint, so the reading did not fit.
- **Fix:** If a disturbance preceded the ramp of the differential current, a CT whose step equals the other ends' needs the voltages. That test uses no checkpoint.
- **Test:** `PairedFailureTest.TwoOneCoreCtsThatReverseAtAnInceptionTripNoLine`.
- **Cost:** After another disturbance, a fault next to an end that feeds about half of it waits until its current has settled.
