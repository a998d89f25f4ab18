# The simulated feed hides a short clock step

**Found by** an independent tester (a model). In `wabp run`, a substation's clock was 17 ms behind for 5 ms, and an external fault followed 15 ms later. About one
such step in six tripped a healthy line. With `--process-bus`, each step was noticed and nothing tripped.

**Cause.** An idle substation can sleep through both steps of its host's clock. The simulated source applies the offset to whichever ticks are read next, and gives
valid readings on consecutive ticks. A merging unit's sample counts would break. The test confirms that behavior of the source; that it causes the trip was only read.

**Open.** The source should skip a tick, or mark it invalid, when its offset steps.

**Test** (expected failure). `feed.ShortClockStep.SimulatedSourceGivesNoValidReadingOfALaterTimeOnConsecutiveTicks`.
