# A run on real processes starts before the holder knows its standby

**Found by** CI: `WatchdogProcessTest.GrantsWhenTheProcessFailsAndNotWhenTheHostDoes` saw no grant after a pause 100 ms into the run. On a loaded host, 11 of 60 runs failed so.

**Cause.** A watchdog revokes a stall only if the standby reaches each substation that the holder reaches. The holder learns that from the substations, which takes up to three
nominations. In 46 traced runs it mostly knew 120 to 205 ms after it took authority, and the pause came from 125 ms on. The launcher set time 0 without waiting for it, so the
test raced the area's start. The product was right: the witnesses handed over instead.

**Fix.** The traffic recorder counts the `Appointment` messages that report no obstacle for the peer, and the launcher waits for all of them. It waits at most 1 s, because a
scenario's network may leave a master without a timely path. The test is unchanged, and passed 150 of 150 runs on the same loaded host.

A simulation keeps its time 0. It is deterministic, and a later start would change what each recorded seed tests.

**Cost.** A run starts about 0.1 s later.

**Tests.** That test, and `TrafficRecorder.ConfirmsRedundancyOnlyOnceEverySubstationReportsItToBothMasters`.
