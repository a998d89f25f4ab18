# The epoch fell after an area trusted one wrong clock

## Problem

An epoch is a clock reading; see [epochs-from-the-clock.md](epochs-from-the-clock.md). After all clocks had stepped back, a lower epoch followed a higher one:

- after any step of over 2 s, since nodes discarded an epoch from their future rather than refuse every trip until then;
- after a smaller one, if both masters restarted and granted each other authority;
- without a restart, if the steps were staggered. The standby took an epoch amid the steps, and the nodes whose clocks were distrusted never learned of it.
  That took 2 of 200 runs of the class `staggered_steps`.

## Options

| Option | Verdict |
|---|---|
| A master waits up to 1.3 s for its clock to pass the epoch that it knows | Built first. It missed a restarted master |
| Witnesses wait too | Built next, without a model. It missed peer grants and epochs that only the peer knew, and cost 1.36 s without a holder |
| Wait for any reported epoch | Leaves the area unprotected for the size of the error, and lets one faulty substation stop it. Not built |
| Select one more than the highest reported epoch | A restarted witness derives its floor from the clock, and so does a peer grant. Both would be void. Not built |
| Every node adds one lead to its clock wherever it handles epochs | Chosen. The rules that rest on the clock stay as they are, and both waits are deleted |

The lead had been rejected, because it "only postpones the fall": after a later restart of the masters and witnesses, the other substations would reject every command.
They now tell the masters instead.

A lead is whole seconds, so that two masters that compute it at different instants mostly agree, and so that the limit of 2 s bounds what one faulty substation can do to two
fresh epochs. Without that limit it could end every tenure. A single report of more is therefore not followed: it equals that of a faulty node.

## The model

`spec/epoch_lead.pml` has two masters and three substations, a step of each clock in any of three rounds, five restarts and a cut: 225,000 states. `grants.pml` with
`-DUNEQUAL_LEADS` shows that exclusion does not depend on the masters' agreement about the lead.

It found a bug in the first design, which 0.6.0 had too. A substation discarded its epoch only if that was still in the future when its clock was trusted again.
One that alone knew the higher epoch, and whose clock passed it meanwhile, rejected the holder's commands until the next handover. It now discards the epoch at the step.
Each of the other rules has a counterexample without it. The fresh epoch after a rise needs five rounds and three restarts to show.

## The stored epoch

This entry first claimed that a disk does not help, because it may be empty. That was wrong: it helps whenever one master or two substations keep theirs, as after a power loss of the whole area.

| Where a starting node finds its highest epoch | Verdict |
|---|---|
| Scan the log for `EpochEntry` | Unbounded: one epoch can last for months of records |
| Query the index for entries after the present | The index has an entry's time. Under a lead, the epoch is in the future while its time is not |
| Replay every `EpochEntry`, like orders | Changes the key of stored entries, and the replay grows with each handover. Substations log only their first epoch |
| A field of `LogState`, which each commit writes anyway | Chosen. No scan, 12 bytes an area, and earlier releases ignore it |

The two threads share one atomic for each area, which both only raise. The stored epoch is one more report to `EpochLead`, so it needs no rule of its own, and one substation's disk
has no more power than its heartbeat. It never becomes a substation's current epoch, so a wrong one rejects no command. It costs each node one sync for each new epoch, off the decision thread.

Nothing new waits for a disk. A master already waits for its orders until its log is replayed, has failed, or has stalled for 0.5 s, and the epoch is read before that replay ends. A full disk is read
without writing. An epoch that is read later raises the lead then, and costs one fresh epoch. Waiting for a stalled disk without a limit would trade protection for a counter.

With any mix of kept, slow and lost logs (`-DLOG_MODES=7`), the model has 6.5 million states and no violation. `SKIP_STORED_EPOCH` finds the former fall.

## What no design can fix

Let every node that knew the higher epoch restart with a log that is lost, unreadable, or from before that epoch's sync. To all of them the area is the same as one whose clocks never were ahead.
Syncing before an epoch's first use would remove only the last case, and would put a disk into every handover. They select the same epoch in both cases, and the earlier error can have been of any size, so that epoch can be the lower one.

## No stale command executes

Let a command be issued at the reading t under a tenure that has ended, and let its receiver have adopted a later tenure with a lower epoch.

1. The issuer knew the higher epoch, so its process has ended or cannot reach the new holder. Either way it has issued nothing since the later tenure began, because tenures are disjoint.
2. The receiver executes only while its trusted clock is at most 15 ms past t, by the deadline.
3. Nor does it execute before its clock has come near t. It needs its own record of the evidence's tick, and discarded its records at its step. For a zone in which it measures nothing,
   it still needs the higher epoch's proof, which it accepts only once its clock has reached those grants. They are renewed each second.
4. If the clocks have not stepped since t, the fall needs masters that have started since then, which hold nothing for 62 ms. The deadline has passed.
5. If they have stepped back by S, the command must be under way for S, less at most that second, and across the restarts that made the area forget the epoch.

The argument uses no stored state, so it covers lost, old and unsynced logs alike. A log that is read late only raises the lead, after which the tenure has a higher epoch again.

So a stale command executes only if the network holds a datagram back during a restart of the area, and delivers it when the clocks repeat its time. docs/clocks.md assumes that it does not,
and the model fails without that assumption. To a new process, that datagram equals a fresh one. Commands that echo a random number of the receiving process would
remove the assumption. That was not built: a substation that has just restarted would reject commands for a round trip, and only the model has shown the case. Even then, a substation that measures
the zone runs the fault rule on its own present record.

## The checker

It read an epoch as the instant of its selection, and so found a tenure under a peer grant ungranted. It now subtracts the lead, and allows an epoch to be ahead of its clock by the masters' backward steps.
It also took a repeated reading for the instant with the smaller clock error, and called timely trips late by the step. It now takes the instant nearest to the commands.

**Tests:** `BackwardStep.*`, `EpochFall.*`, `EpochRegression.*`, `CorrectedClocks.*`, `StaggeredSteps.*`, `EpochLeadTest.*`.
