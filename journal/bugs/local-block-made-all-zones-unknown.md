# One block that only a substation held made all its zones read `orders_unknown`

**Found by:** an independent tester (a model).

**Symptom:** After an upgrade from 0.4.0 with an operator removed and one master down, five lines that tripped read `orders_unknown`. An old disk gives the same status.

**Cause:** A substation keeps a listed operator's block until both masters offer a removed operator's unblock. It reported that in one boolean, so the status listed all its zones.
So it did for a substation's block that the master could not verify.

**Fix:** The substation reports the targets, and the status lists only the zones that they cover there. With over four at one substation it still lists all of its zones.

**Cost:** 5 bytes in an order message for each such target, and none otherwise.

**Test:** `RemovedOperatorTest.ZoneThatTripsDoesNotReadOrdersUnknownForAnotherLinesBlock`, which uses an old disk. The upgrade on real processes was not repeated.
