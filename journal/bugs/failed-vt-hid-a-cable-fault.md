# One blown VT fuse hid a cable's fault

**Found by** an independent tester (a model). A ground fault of 0.65 pu on a cable with 120 Mvar of declared charging had no row.

**Cause.** A lost phase widens the charging bound of all phases beyond the fault's current. `has_active_mismatch` reports faults under that bound, but
required a normal checkpoint at every end.

**Fix.** One end with a normal voltage gives the reference angle. The others need only a conclusive checkpoint.

**Cost.** No trip changes, because the test only reports. A healthy line with a wide shunt bound may be refused during a fault that lowers one end's voltage.

**Test.** `WeakFaultTest.FaultOfACableIsReportedDespiteABlownVtFuse`.
