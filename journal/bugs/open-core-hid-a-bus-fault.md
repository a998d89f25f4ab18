# An open core of the only infeed hid a bus fault

- **Found by:** a developer's random transient cases, in 1 of 3,005.
- **Symptom:** A bus fault of 33 pu had no row. One of two cores of its only infeed had opened without load, so nothing had shown the failure.
- **Cause:** The set with the open core was balanced. The other set's mismatch is reported unless the event may be external, and an onset counts as external
  if any mixture of cores balances it. The open core gave such a mixture.
- **Fix:** That mixture still blocks the trip. Only an onset that the set's own cores balanced suppresses the report.
- **Test:** `PermanentFaultTest.BusFaultIsReportedIfACoreOfItsUnloadedInfeedIsOpen`.
- **Cost:** A bus with an unnoticed failed core can be refused for an external event. It was not measured separately.
