# Shadow mode was confirmed while another area still tripped a zone

**Found by:** an independent tester (a model).

**Symptom:** The masters of a tie line's new area had their new files. `wabp shadow on` for that area exited 0, and the former area tripped the line.

**Cause:** The command asked the other areas only if the masters lacked a planned zone.

**Fix:** It always asks them. It also exits 1 if a former area does not answer while a substation's files differ from the master's.

**Cost:** An area's block or `shadow on` queries every master of the directory, after it has taken effect.

**Test:** `OrderDistributionTest.AreaOrderIsNotConfirmedWhileTheFormerAreaStillRunsAZone`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
