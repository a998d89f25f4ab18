# The testbed's recorder lost a frame at a backward clock step

**Found by:** the mixed campaign, seed 14000640.

**Symptom:** A false violation of P1: no master had the frame on which a trip rested.

**Cause:** Its sender's clock stepped back by 1,156 ms just afterwards. A repeated tick then took that frame's slot in the recorder's ring buffer, and the frame read as never sent.

**Fix:** The recorder keeps a slot that an earlier tick displaces.

**Cost:** None for the product.

**Test:** `TrafficRecorder.KeepsADeliveryThroughABackwardStepOfItsSender`.
