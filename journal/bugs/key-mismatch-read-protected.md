# A substation with another key than the holder's read protected

- **Found by** an independent tester (a model).
- **Showed as** no unprotected zone and no trip. With another key between two substations, rows gave `past_deadline` instead of `forged_evidence`.
- **Cause:** the status counted on the standby's relay, but a relayed command still has the holder's key. A row kept the latest rejection.
- **Fix:** a substation that has only unauthentic datagrams from one master tells the other, which lists its zones as `key_mismatch`. `past_deadline` ranks below other rejections.
- **Still open:** the two ends of a line exchange nothing before a fault, so their differing keys show only then, or in `wabp plan --verify`.
- **Tests:** `DetourStatus.SubstationWithAnotherKeyThanTheHolderIsUnprotected`, `History.LateCopyOfACommandDoesNotReplaceTheReasonOfItsRejection`.
  Expected to fail: `ProtectedStatus.LineWhoseEndsHaveDifferentKeysIsUnprotected`.
