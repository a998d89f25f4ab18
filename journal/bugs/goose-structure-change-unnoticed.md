# A changed member inside a GOOSE structure went unnoticed

**Found by** an independent tester (a model).

**Symptom.** A publisher inserted a boolean before the position inside a structure, and kept `confRev`. The false boolean read as an open breaker, with no alarm.

**Cause.** The layout's digest covered only the top-level tags, while the indices descend into structures. Two traversals defined "entry" differently.

**Fix.** Both use one traversal. The digest covers each tag at every depth, each structure's number of members, and each bit string's length, because a position and a quality have the same tag.
Hashing every length was rejected: an integer or a string changes its length with its value, and so does the structure around it.

**Limit.** Two members of one type that exchange places give the same bytes. Only `confRev` shows that.

**Test.** `GoosePositionTest.ChangedMemberOfAStructureIsClosedWithAnAlarm`. Each of its five changes read as open without the fix.
