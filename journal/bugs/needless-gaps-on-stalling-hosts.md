# The history has short gaps on hosts that stall

**Open, and not traced.** Release 0.7.0 has it too.

**Found by.** The checker, in the [trial of leases](../leases-on-real-machines.md) on 32 machines.

**How it shows.** The checker reports P4: "the history has a gap for a substation, although a node could cover it". The gaps last 4 to 505 ms. Ten of 59 runs had one to seven, nearly all with kills or with a master whose host had over a third of its time stolen.
No fault was unreported, and an answer that includes such a time is not `complete`.

**Suspected cause.** The [remainder of an earlier bug](needless-gap-beside-a-restarting-standby.md#if-picked-up-frames-are-lost-too): both masters lack frames in which the substation had picked up, so the gap is right, and the checker cannot know that.

**Test.** None. No simulated scenario is known to show it.
