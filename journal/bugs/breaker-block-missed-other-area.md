# A breaker's block missed the other area

**Found by.** An independent tester (a model).

**How it showed.** A tie line's breaker was blocked by its line's name, or through one master's directory, or while a
change of the line's owner awaited its rollout. The command exited 0, and the other area tripped the breaker.

**Cause.** The client chose the areas from its own files, and matched a name only in the area that owns the line. The
substation consulted only the commanding area's orders.

**Fix.** The substation obeys the latest order on a breaker or zone among all of its areas (now only its own and the
commanding one; see [the open bug](tie-breaker-block-of-0.5.0-binds-one-area.md)), and reports these areas to
its masters. The client resolves a name to an id once, and gives the order, with one time of issue, to each area that
its files or the substation name. It exits 1 if it missed one, unless the areas that it reached own every zone that can
trip the breaker.

The substation's check alone is not enough: with a new disk it may recover one area's orders before the other's. Waiting
for both would make an area's protection depend on its neighbor's masters.

**Cost.** One more HTTP request to each master. A tie substation's breaker on the tie line's bus needs a directory with
both areas' masters.

**Test.** `TieBreakerBlockTest.*`, `OrderDistributionTest.BreakerOrderBindsEveryAreaOrNamesTheOneThatItMissed` and
`BlockReachesTheRunningOwnerWhileARevisionAwaitsItsRollout`.
