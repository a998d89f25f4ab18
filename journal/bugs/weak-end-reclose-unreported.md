# A weak end's reclose onto a cable fault had no row

**Found by** an independent tester (a model), on the real programs.

**Symptom.** A cable of 50 km with reactors tripped for a bolted fault. Its weak end reclosed for 90 ms, with a differential of 1.5 pu. That had neither a trip nor a refusal, and the history read complete.

**Cause.** The charging bound also applies to the reporting characteristic, and it assumes a full voltage, because a low reading may be a blown fuse. The fallback, `has_active_mismatch`, needs active current and a normal voltage.
The periodic check also skipped every branch whose open end still reported its trip.

**Fix.** `has_closed_onto_fault` reports a differential over the documented pickup, whatever the charging bound, if the line had no current at the oldest checkpoint, and a feeding end has since lost its voltage and pointed forward for 20 ms.
The periodic check resumes once the tripped fault has been interrupted.

**Tried.** Without proof of an earlier voltage, energizing a line behind a dead VT was refused too. The checkpoint must therefore have a voltage angle.

**Test.** `FaultUnderChargingBoundTest.WeakEndRecloseIsReported`. Of 400 random weak recloses onto lines with a large shunt current, 160 had no row, and 8 have none now, with path delays of 3 ms.

**The rest.** Those 8 lasted 55 to 90 ms. In the three that were traced, ringing or an invalid tick restarted the 20 ms; an invalid tick also expires the checkpoints' angles.
The test's last case, a reclose that is too brief for those 20 ms, failed until the [reporter of last resort](../reporter-of-last-resort.md) replaced `has_closed_onto_fault`.

**Cost.** No trip changes. Such a line can be refused if it is energized within 0.1 s before a fault behind its bus, or behind one fuse that has blown unnoticed.
