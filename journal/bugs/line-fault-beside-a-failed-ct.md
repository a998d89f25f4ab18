# A line fault beside a failed one-core CT had no row

- **Found by:** an independent tester (a model), through Sampled Values without position inputs.
- **Symptom:** One phase of a line's CT was open. Local relays cleared a later fault of that line within 50 ms, and the history had neither a trip nor a refusal.
- **Cause:** The failed CT's bad quality kept the candidate unconfirmed. Once the line was open, the bus balanced and the CT counted as good again.
  Its healthy records then cancelled the candidate, because no position showed the line open.
- **Fix:** A branch's candidate is confirmed by a record whose one-core CT is unverified and has bad quality. A CT that stayed failed already led to that refusal.
- **Test:** `OneCoreLineTest.FaultBesideAFailedCtIsRefusedWithoutPositionInputs`, which fails without the fix.
