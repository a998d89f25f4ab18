# A reversed core beside an unmetered feeder hides a line fault

**Found by** the developer's sweep of core failures, in 1 of 6,000 cases.

**Symptom.** A resistive line fault with about equal infeeds had no row. The first core of one end had always been reversed.

**Cause.** Without a bus sum, the substation kept preferring that core. The master consulted the other core only to restrain a trip, and took the line for healthy.

**Fix.** A disturbed branch that operates with some choice of disagreeing cores is refused.

**Test.** `CoreFailureReplayTest.ReversedCoreBesideAnUnmeteredFeederDoesNotHideALineFault`.

**Cost:** while a failed core is still in use, a through fault can give its healthy branch a refusal, because the readings are the same. The number of those rows was not measured by itself.
