# The simulated feed hid a short clock step

**Found by** an independent tester (a model). In `wabp run`, a substation's clock was 17 ms behind for 5 ms, and an external fault followed 15 ms later. About one
such step in six tripped a healthy line. With `--process-bus`, each step was noticed and nothing tripped.

**Cause.** An idle substation can sleep through both steps of its host's clock. The simulated source applied the offset to whichever ticks were read next, and gave
valid readings on consecutive ticks. A merging unit's sample counts would break.

**Fix.** A step of 1 ms or more in the feed's offset makes the next 40 readings invalid. The host's own clock shows any longer error.
Simulations and closed-loop tests still set the offset without that, so they keep testing the rule against an unnoticed step.

**Test.** `feed.ShortClockStep.SimulatedSourceGivesNoValidReadingOfALaterTimeOnConsecutiveTicks`.
