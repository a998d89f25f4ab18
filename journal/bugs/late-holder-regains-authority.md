# A late holder regained authority

**Found by:** an independent tester (a model).

**Symptom:** With the standby's paths at 13.8 ms and the holder's uplink at 15.8 ms, the standby took over and handed authority back. None of 6 faults was on time.

**Cause:** The late master's figures were the least of three samples, so it still looked faster. Afterwards the standby lacked the fixed margin of 1.25 ms that a successor needed.

**Fix:** A successor's path counts only if its latest sample is timely too. A path whose last eight samples all leave 0.5 ms needs no more margin. A peer that is only faster
must be so for 150 ms, in which it measures each path again.

**Cost:** Authority returns to the faster master 100 ms later.

**Test:** `SlowPath.LateHolderLosesAuthorityToAStandbyWithLittleMargin`.
