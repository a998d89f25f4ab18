# A reclose shares the refusal of its fault if the records are bad

**Found by** a campaign, once the checker [no longer let one refusal report two faults](checker-excuses-too-much.md).

**Symptom.** A bus with one-core CTs and a trip delay of 60 ms is faulted for 45 ms, and again 22 ms later. Both masters refuse one window as `bad_quality`. It spans both, and the second has no row of its own.

**Cause,** not traced. Without usable records a master probably sees no interruption. The same two faults without the run's earlier ones have good records and two rows.

**Open.** `KnownViolations.RecloseWithinAWindowThatIsRefusedForBadQualityHasItsOwnRow` is expected to fail.
