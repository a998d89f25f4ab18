# A neighboring area opened a bus of a blocked or shadowed area

**Found by:** an independent tester (a model).

**Symptom:** With a tie line's breaker stuck, the line's owner tripped the whole bus behind it, whose area was in shadow mode.

**Cause:** The failure zone belongs to the line's owner, and the substation consulted only that area's orders. The checker shared the assumption.

**Fix:** For another area's command, a substation also obeys its own area's block and shadow mode, except at the breakers of tie lines. It executes such a stage only once it has recovered its own area's orders. The verdict is `blocked` or `partly_blocked`,
and the owner's status lists the zone as inhibited. The checker reports such a trip under P7.

**Cost:** Local relays clear a tie breaker's failure in such an area: after 501 ms in the example. So they do if the substation has restarted while both masters of its own area are down. The converse stays: a shadowed owner does not act on the failure, because it would have to open its own end.

**Tests:** `FailureStageOrder.*` and `spec.succession`.
