# Damage to the last commit can read as a torn write (open)

**Found by** a developer (a model), while fixing [a related bug](damaged-wal-discarded-synced-entries.md).

**Symptom.** A power loss takes the latest `log.sqlite-shm`, and the disk also damages the last synced commit. The node continues from the commit before it, without a message. A master is refilled from its peer. What only this log held is lost with its coverage, so that time is a gap.

**Cause.** The files are then byte for byte those of a commit that the power loss interrupted, which is normal and was never confirmed.

**Not fixed.** Only a second durable write after each commit could tell the two apart, and it would have to precede each confirmation. That doubles the syncs of every node, for a case that needs two failures and loses no saved decision. It was not built or measured.

**Test.** `LogDamage.DamagedLastCommitIsNoticed`, an expected failure.
