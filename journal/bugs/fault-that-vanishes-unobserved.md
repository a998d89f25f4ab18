# A fault that vanishes while its far end has no readings is not refused

**Found by** the mixed campaign, seed 1202014. A line was reclosed onto its fault while the far substation restarted. After 26 ms,
other breakers interrupted the supply, and the fault ended with the line's own breakers closed.

**Cause.** Complete, healthy records cancel a candidate unless they show the zone open or de-energized. By the far end's first usable record,
the voltage had returned.

**Fix.** Healthy records say nothing about a current that has left the phasor filter. The candidate remains if a terminal pointed towards the
branch while another had bad quality for 20 ms, or lost that many frames in which its current changed.

**Wrong first version.** An idle substation leaves the same gaps as a lossy link, and a storm then had one false refusal. Counting every gap beside
an overcurrent cost 1 of 100 faults on narrow paths. A gap now counts only if the record after it has under half of that overcurrent, or if its substation reports that it was unmeasured or unbalanced.

**Cost.** A healthy line that looks towards a fault is refused if its far end is unobserved for 20 ms, instead of for the whole window.

**Limit.** The master keeps no candidate for a fault of under twice the load that begins and ends within a loss of frames. Only the substation whose frames
were not confirmed can then refuse it. Expected failure: `area.MissingRow.MastersRefuseAWeakFaultWithinALossOfFrames`.

**Test.** `VanishedFault`.
