# Healthy lines were refused as `missing_frames` at 48.5 Hz

**Found by** an independent tester (a model): a line to a dead bus was refused 8 times a second, naming a substation that had lost no frame.

**Cause.** An idle substation sends 60 agreed ticks a second, each after a delay of up to 15 ms that depends on its id. If it picked up
during that delay, it never sent the tick. The phasors' ripple at 48.5 Hz picks a live end up every few milliseconds, while the dead end
stays idle. The master then often had no common tick for 33 ms, in which a fault could have been cleared.

**Wrong guess:** that the pickup threshold was at fault. Any intermittent pickup had this effect, and a substation without a delay had none.

**Fix.** When streaming begins, the pending idle tick is sent first. That costs at most one frame for each pickup.

**Test.** `FrameUrgency.IntermittentPickupLosesNoTickThatIdleSubstationsSend`.
