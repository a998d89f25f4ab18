# A restart or an overflow dropped events without `events_lost`

**Found by** an independent tester (a model). A client that was away during a trip and a restart of the master got neither the pulse nor `events_lost`. Nor did a connected client, when the master's administrative threads were starved and 87 of 260 trips overflowed the event feed.

**Cause.** Only an overflow of the outstation's own buffer gave the signal. Its counts restart at 0, and the feed's losses went only to the text log.

**Fix.** Each such loss adds an `events_lost` pulse to the buffer, so every client gets it once and in order. A start counts as a restart if the log has entries, if it cannot be read within the first second, or if it is refilled with a fault, an order or a start of this master from before. The first start of a new area gives no pulse.

Replaying the log was rejected. It needs each client's acknowledged position on a disk that may be the cause of the restart, and the log does not have the changes of state points.

**Cost.** A client gets `events_lost` after each restart, even if it missed nothing.

**Tests.** `EventLoss.*`.
