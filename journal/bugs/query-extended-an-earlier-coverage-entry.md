# A query extended a coverage entry from before a backward step

- **Found by** the developers (models), by reading; reproduced in a unit test.
- **Cause:** a running master's entry holds until its `covered_until`, and the query took the entry that ends last. After a backward step that can be an earlier one, which names a substation that has since failed.
  Its gap was hidden until the next entry, for up to 5 minutes.
- **Fix:** the status names the entry, as `extended_entry_end`.
- **Test:** `HistoryGaps.RunningMasterDoesNotExtendAnEntryFromBeforeABackwardStep`.
