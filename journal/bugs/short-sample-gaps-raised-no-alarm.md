# Most short gaps in Sampled Values raised no alarm

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** A substation's streams lose 4 ms of samples, ten times in 5 s. Each gap leaves its zones unable to trip for about 27 ms.
- **Symptom:** The master logged `bad_measurement` for two of the gaps, and cleared it at once. The area read `protected`, and the example alert, which needs 10 s, could never fire. With a gap every 26 to 40 ms, every fault was refused.
- **Cause:** The alarm described only the latest tick. A heartbeat reads it every 50 ms, and the master samples that every 100 ms.
- **Fix:** `SampledValuesSource` holds the alarm for 60 s after a stream resumes from under 0.5 s of lost or late samples. The alarm of a longer outage still ends with it. The adapter, and not the monitor, detects the gap, because the first ticks of every process are invalid too.
- **Cost:** One such gap makes the area `degraded` for 60 s. If it falls into the start of a replacement process, that waits its full 5 s for the equipment.
- **Not changed:** No metric counts lost samples. A position or trip input that expires between two heartbeats raises no alarm; [that no longer cancels a timer](lost-repetition-cancelled-the-timer.md).
- **Tests:** `ProcessBusLossTest.ShortGapHoldsTheAlarm`, `.LateSamplesHoldTheAlarm` and `.AlarmOfALongOutageEndsWithIt`.
