# Slow witnesses replaced each other for ever

- **Found by** an independent tester (a model).
- **Showed as** an area without a holder while 6 of its 20 substations were 22 ms slower: three witnesses and the first three candidates.
- **Cause:** a witness over 22 ms away counted as silent, but any connected substation counted as a candidate.
- **Fix:** a candidate must be within 21 ms in both directions, and have answered in the last 140 ms. A witness is also replaced if only the path to it is slow.
  The 140 ms keep a master whose own uplink has failed from nominating five new witnesses, which cost its peer a lapse of 25 ms when the nomination arrived.
- **Cost:** none beyond the [measurement](holder-with-slow-uplink.md).
- **Test:** `SlowPath.SlowWitnessesAreReplacedByFastSubstations`.
