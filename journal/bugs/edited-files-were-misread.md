# Edits of plan.json and of addresses were misread

**Found by:** a developer (a model), by reading and with edited copies of each kind of file.

**Symptom:** In plan.json, a repeated key lost its first value, an area's misspelled or misplaced key was ignored, and a name with a no-break space got new ids.
In a configuration, `127.0.0.010` meant `127.0.0.8`, and a former area without `until_revision` passed on no block. A malformed HTTP or simulator address was reported
without its file and line, and a peer's was taken for a name that had yet to resolve.

**Cause:** The readers relied on the defaults of the JSON parser and the resolver, and checked only the port of only some addresses.

**Fix:** Each of these is an input error. The planner and the daemons share one check of addresses. A repeated key is named without its line, which the parser does not report.

**Cost:** plan.json is parsed twice: `--verify` of 1,400 substations takes 0.32 to 0.40 s instead of 0.26 to 0.29 s. A file with such an edit must be corrected before it opens.

**Test:** `PlanFile.AmbiguousEditIsRejected`, `ConfigFile.MalformedAddressIsRejectedWithItsLine` and `FormerAreaWithoutARevisionIsRejected`.
