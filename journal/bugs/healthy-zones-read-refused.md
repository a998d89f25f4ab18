# Healthy zones read refused on noisy machines

- **Partly fixed. Found by** storms on 32 machines: 14 to 642 such rows in 800 faults, and up to 914 in 1,220 with 40 kills of the holder's host. [The design entry](../late-records.md) classifies all 1,913.
- **Fixed:** frames that a stalled substation sends late now disprove the refusal (the cause of up to 1,618), and a peer's coverage supersedes it in a zone with a trip delay too (12).
- **Open, although a master had the frames** (up to 55): it died before it had logged their coverage, which takes up to 1.25 s. Entries every 100 ms would remove at most 60% by calculation, and write ten times as many in a storm.
  Asking the substation for the idle ticks again would remove these and the next, but a request reaches back only 60 ms.
- **Open, with no master that had them:** the peer was down (34), the substation lost samples (131), or it refused a pickup that no master covers (62). Nothing in the logs proves those zones healthy.
- **Tests:** `simulated_history.StalledSubstation/LateFrames.*` and `Storm/MasterWithoutFrames.AddsNoRowOfAZoneWithATripDelayUnlessThePeerIsOfAnEarlierRelease/*`.
- **Expected failure:** `simulated_history.SupersededRefusal.IsOmittedIfThePeerDiesJustAfterItsWindow`.
