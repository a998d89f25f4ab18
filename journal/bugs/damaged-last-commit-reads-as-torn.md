# Damage to the last commit can read as a torn write (narrowed)

**Found by** a developer (a model), while fixing [a related bug](damaged-wal-discarded-synced-entries.md).

**Symptom.** A power loss takes the latest `log.sqlite-shm`, and the disk also damages the last synced commit. The node continues from the commit before it, without a message. A master is refilled from its peer. What only this log held is lost with its coverage, so that time is a gap.

**Cause.** The files are then byte for byte those of a commit that the power loss interrupted, which is normal and was never confirmed.

**Narrowed,** as a [review](../review-of-claimed-impossibilities.md) proposed. A node commits once more, without entries, 1.5 to 2.5 s after its last entry. An idle substation's last trip or order could be exposed for months, and now is for that time. It costs one sync after each burst of entries. Test: `LogDamage.DamageToTheLastEntriesOfAnIdleLogIsNoticed`.

**Open** within that time. The second write would have to precede each confirmation. That doubles the syncs of every node, for a case that needs two failures and loses no saved decision. It was not built or measured.

**Test.** `LogDamage.DamagedLastCommitIsNoticed`, an expected failure.
