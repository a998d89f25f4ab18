# With one core, the offset of a successful reclose tripped the line

- **Found by:** a developer (a model), who ran `draw_reclose_case` with one core: 1 of 1,213 seeds, 470486.
- **Symptom:** The healthy line tripped 16 ms after both ends had reclosed.
- **Cause:** The load's DC offset saturated two CTs of one bus alike, so its sum stayed 0. A closure at the other end cancels the suspicion of an
  external event, and the reading was rotated too far to resemble a gain error.
- **Fix:** After a closure, an end that reads the through current with a saturated CT's lead needs the voltages, if its bus sum may hide that loss.
  A closure onto a fault normally has no through current, and is not delayed.
- **Test:** `OneCoreLineTest.OffsetAfterARecloseTripsNoHealthyZone`, which fails without the fix.
