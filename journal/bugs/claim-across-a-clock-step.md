# The checker reported two holders after a clock step

- **Found by** the mixed campaign, seed 1232052, and listed by an independent tester (a model).
- **Showed as** "the bids claimed authority for both masters" for 430 ms after the holder's clock stepped back by 446 ms. The grants did not overlap.
- **Cause:** the checker, not the product. The step came at 5217.000 ms, while the holder was in a handler that had already read its clock. That round
  of bids left from 5217.006 to 5217.026 ms, and claimed 5217.001 to 5219.617 ms of the old clock. The master then saw the step and dropped its epoch; its
  peer started at 5236 ms. The checker converted the claim's start with the old offset and its end with the new one, which added 446 ms.
- **Fix:** both ends of a claim use one offset, plus the drift between its first and last bid. This replaces a special case that missed the step by 1 µs.
- **Cost:** none. A master that goes on claiming after a step opens a new claim, which is judged as before.
- **Test:** `ClaimTimes.StepBetweenReadingTheClockAndSendingDoesNotLengthenAClaim`.
