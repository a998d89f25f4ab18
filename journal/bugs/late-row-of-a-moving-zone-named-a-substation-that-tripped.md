# One area's row of a moving zone named a substation that had tripped

**Found by** [the audit](../control-room-sweep.md), in seed 9200025. Both areas ran the zone, and one end executed the owner's command.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The other area's masters read `late`, and named that end | An area receives only the executions of its own commands, so their absence proves nothing about the other's | If no other area has entries for it, such a row is `unconfirmed` while its area may not own the zone | `monitoring.HistoryRows.LateTripIsUnconfirmedWhileAnotherAreaMayOwnItsZone` |
| An event report lacked the fault that it was for | It reads one area, which had grouped the windows differently | The fault is added if it is missing | `HistoryRows.EventHasItsFaultEvenIfOnlyAnotherAreaLoggedIt` |

**Limit.** In that run, both masters of the former owner later lost their disks. Their refilled logs lack the departed zone's description, so they list its earlier trips under the name `unknown`, with only the ends that the area still has.
Its expected failure is `area.PartialKnowledge.MovedZonesRowKeepsItsNameAfterItsFormerMastersLoseTheirDisks`.
