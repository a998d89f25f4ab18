# A pending candidate hid a weak fault's refusal

- **Found by:** a developer (a model), when the fix for an [open CT](open-ct-beside-unmetered-feeder.md) passed in replay and failed on the real programs.
- **Symptom:** A fault that only the periodic check reports had no row if it ended while its terminals were still picked up.
- **Cause:** `add_hidden_candidate` did nothing while a candidate existed. Over paths of unequal delay, the newest ticks of a picked-up line always lack a record, so it always has one, which the next frame answers.
  The replay delivered all records of a tick at once.
- **Fix:** The pending candidate takes the reason, and no record can answer it.
- **Test:** `FaultUnderChargingBoundTest.WeakEndRecloseIsReported`, with a path delay of 3 ms.
- **Cost:** The bus behind an unverified CT can have one more consecutive window: in 5 of 800 random clearings.
