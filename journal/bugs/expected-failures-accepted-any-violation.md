# Expected-failure tests accepted any violation

**Found by** a reviewer (a model) that read the tests of release 0.7.0.

**Symptom.** The four tests of `known_violation_test.cpp` passed on any violation, a healthy trip included. The expected failures of the slow master and of slow
access links never looked at violations, and that of narrow paths would have passed with every trip late.

**Cause.** `expect_known_failure()` takes any failed assertion for the known bug, and `EXPECT_THAT(violations, IsEmpty())` fails in many ways. CTest's `WILL_FAIL` did the same for two transient tests.

**Fix.** The matcher `has_known_bug(issue, expected, symptom)` accepts only the symptom. The older function remains where its assertions can fail in one way only, or where
another assertion on the same input fixes the symptom. A filter on the text of failed assertions was rejected, because it would tie the tests to GoogleTest's wording.

The stricter tests showed three violations that had been hidden. Each is now named in its test:

| Test | Violation |
|---|---|
| `SlowMaster.ReportsEachFaultButAlsoRefusesHealthyZonesOnACoreThatCannotReadItsSocket` | The overload also leaves the area without a holder for a second |
| `SteppedClocks.RefuseNoFaultOnceALargeStepIsTrusted` | A deadline counts from 6 µs after its frame, for a line that is faulted at the same tick in original and in repeated time |
| `HistoryClock.RebootUnderAWrongTimeSourceIsAGapWhereverTheClocksResume` | A false "no holder": the checker shortens the holder's claim at a backward step |

**Cost.** The test of short dead times runs all its five seeds, 6 s more.

**Tests.** `known_violation_test.cpp`, `known_miss_test.cpp`, `slow_master_test.cpp` and `access_link_test.cpp` in `tests/testbed/simulation`.
