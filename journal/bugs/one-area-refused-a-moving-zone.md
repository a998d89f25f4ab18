# One area's answer refused a fault that the zone's other area had tripped

- **Found by** a reviewer (a model), who read the independent check and saw that it excused any such row.
- **Cause:** during a rollout two areas run a zone, and a master's API reads only its own area's log. The area that does not own the zone may lack its frames, and refuse it.
- **Fix:** if a query has one area, a refusal reads `unconfirmed` unless that area's orders show that it owned the zone throughout the window. A query of several areas is unchanged. The check no longer excuses the row.
- **Rejected:** a reason of its own for such a refusal, which would hide the real one and add a value to the stored format.
- **Cost:** such a query reads the area's orders once, if it has a refusal and the zone can have moved, or if no master answers.
- **After `rollout abort`** the row still read `refused`, because the status showed only a release in force. It now has `has_ownership_order`, which an abort leaves true. A master of 0.7.0 omits it, so its orders are always read.
- **Test:** `monitoring.HistoryRows.RefusalIsUnconfirmedWhileAnotherAreaMayOwnItsZone`.
