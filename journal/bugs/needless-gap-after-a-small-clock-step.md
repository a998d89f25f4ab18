# A small clock step of the masters caused a gap

**Found by** the mixed campaign, seed 1230087: substations whose frames a running master received had gaps of 4 s.

**Cause.** Under asymmetric paths, a correction of 0.4 ms looked like an error, so the master distrusted its clock for up to 60 s. It logged no
coverage meanwhile, and lost it in a crash. Substations that restarted in that time had no master to trust, so they logged none either.

**Fix.** A master also logs coverage while its peers do not contradict its clock and its steps sum to at most 10 ms. It still does not bid.

**Cost.** None.

**Test.** `HistoryClock.MastersCoverRestartedSubstationsAfterASmallDistrustedStep`.
