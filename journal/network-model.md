# One network model and one scenario executor for both testbeds

## Problem

`wabp run` and `wabp simulate` must give each scenario key the same meaning. The real emulator is sharded over threads,
processes and machines, so whatever the two share can neither do I/O nor need global state.

## Decisions

These options were compared by reasoning; only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| When is a datagram's fate decided? | Hop by hop; once, at send time | At send time. It takes one hash lookup, and a datagram in flight outlives its sender. A cut does not drop what is already in flight. |
| Bandwidth | A queue for each physical link; a queue for each directed path | For each path, at the rate of its slowest link. A link's queue is shared by sources in different shards, so results would depend on the sharding. The cost: a flooding substation cannot congest its neighbors. [Shared queues](shared-queues.md) were added later. |
| Who keeps node state? | Each testbed; the executor | The executor counts overlapping pauses and stalls and knows which nodes are down, so a testbed sees only consistent transitions. |
| Killing "mid-decision" | A hook in the daemon; predicting the last frame; watching the master's datagrams | The trigger fires on the first datagram of the decision, before it leaves. That needs no hook and no copy of the fault rule. It cannot fire earlier than the decision, so `on = "fault"` with a random delay covers the instants before it. |

## Corrections

- With the textbook Gilbert parameters, a mean burst length of 1 cannot give more than 50% loss, and `impair` accepts up
  to 100%. Bursts now lengthen as needed: the test measures 80% loss with bursts of 4.
- A random scenario can arm a trigger whose fault is never decided. It would then fire on the fault that proves
  recovery, so armed events have `timeout_ms`.
