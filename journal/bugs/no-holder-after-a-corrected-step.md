# A master did not regain authority after a corrected clock step

**Found by:** an independent tester (a model).

**Symptom:** After a step of -3.7 ms, its correction and a pause of 40 ms, a lone master stayed without authority until the next fault.

**Cause:** A master shortens its tenure by its suspected clock error, but asked for longer grants only while it held authority.

**Fix:** It asks for them as soon as any witness grants to it.

**Test:** `MasterClock.LoneMasterHoldsAgainAfterACorrectedStepAndAPause`.
