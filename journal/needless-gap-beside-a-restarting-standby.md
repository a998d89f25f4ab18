# A needless gap beside a standby that keeps restarting

**Found by** `WABP_FAILURE_SCOPE=host wabp campaign --class standby_crash --substations 10 40 --one-core-percent 0 --runs 60 --seed 8000000`: 6 runs, among them 8000007 and 8000018. 0.5.0 has 8.

**Symptom.** One substation has a gap of 5 to 87 ms, although it and the holder ran. Every fault was on time and reported, but the checker reports the gap under P4.

**Probable cause.** A one-way cut of 75 ms from an end of the faulted line to the holder, 450 ms after the fault, gives such a gap, and only if the standby restarts. It ends inside the cut,
as it would at the close of a suspect window. A master that loses over 55 ms of frames during a pickup cannot exclude a fault, and the standby's coverage is lost in its crash.
The gap is then right, and the checker does not allow for a burst of random loss. The campaign's runs were not traced, and the checker is unchanged.

**Test.** Expected to fail: `HistoryClock.HolderCoversABriefLossOfFramesWhileItsStandbyRestarts`, which has that cut.
