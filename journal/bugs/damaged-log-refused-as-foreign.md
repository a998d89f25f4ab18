# A damaged log was refused as that of another plan

- **Found by:** an independent tester (a model).
- **Symptom:** With a zeroed sector in the index, or a WAL without its database, the node exited with status 2 at every start.
- **Cause:** A missing catalog was taken for a log of 0.4.0. That check ran before the verification, and only a flag in memory
  recorded that a salvage may have lost the catalog.
- **Fix:** A log is verified before it is refused. A salvage sets `user_version` in the transaction that copies the entries.
  Reading the code showed a further loss: SQLite deletes a WAL beside an empty database even through a read-only connection, so a
  query now reports that log as damaged without opening it.
- **Cost:** A large log of another plan is refused only after its verification.
- **Tests:** `RandomLogDamage`, `NodeStartsAfterACrashDuringASalvageThatLostTheCatalog`, `QueryKeepsAWalWithoutItsDatabase`.
