# The event report

## Problem

After a trip, an engineer wants the area's sequence of events with each breaker's opening time, and 30 cycles of primary currents and
voltages. `wabp explain --comtrade` had 48 ms of the masters' frames. A longer trace would not have helped: a frame's currents are
compensated for charging, ratio and phase shift, most frames have no voltage, and an idle one comes every 16 ms. Only the substation has the measurements.

## Where the recording goes

| Option | Why not |
|---|---|
| Voltages in every frame | About 12 more bytes in each of the records that already limit a master in a storm |
| Only in the substation's log, fetched over HTTP | A substation serves HTTP only if configured, and the operator would need an address and a token for each |
| Only in the substation's log, fetched through a master on demand | A new request protocol, and no report while that substation is cut off, which is when one is wanted |
| **An entry that both masters merge, like a command's** | Chosen. It needs no new transfer, and survives the substation's disk |

The entries wait in the substation's memory while its area streams. A storm of one second therefore carries none. In a storm that does not end, they leave after
2 s if the substation has no pickup and after 3 s otherwise, in steps of about 2 kB. Holding them until the end was rejected, because a report during such a storm would be empty.

## What is recorded

Samples of the waveform at 1 kHz would be 7.7 kB a terminal, and not every source has them. Phasors at 4 ms are 4.8 kB, and a one-cycle filter cannot change
faster. The swinging door algorithm keeps only the points that no straight line explains. A greedy fit that checks every earlier point again would take quadratic time on the decision thread.
The report's waveform channels are computed from the phasors, so they show neither DC offset nor saturation. That is the main limit.

In a simulated storm of 20 faults in 120 substations, recordings took 4.4 kB a fault in each master's log, beside 3.5 kB for the other entries of a fault. With 200 faults in 24 substations, where
each terminal sees every fault, a master's log grew from 1.0 to 2.5 MB. The record of that run holds only their hashes, and grew from 364 to 412 kB.

## Triggers

A pickup is no trigger: most terminals of an area pick up in every fault. A command is one, with any verdict, which covers shadow mode. A refusal sends no command, so the
masters name its window in their next heartbeat. An opening is the third trigger, for faults that no master saw.

A wrong guess: the first version triggered on an opening only within 100 ms after a pickup. Without masters, the local relay opened after 380 ms and nothing was recorded, because
a pickup is a change against a reference and ends after about 96 ms although the fault lasts. An opening now triggers after any pickup in the buffer's time, and records the whole buffer.

A source with A-C-B rotation exchanges phases B and C for the fault rule. The recorder exchanges them again; otherwise the report would name the wrong faulted phase.

## Measurements

- The Python package `comtrade` 0.3.5 read a record of 640 samples and 68 channels without a warning, and a plot showed the fault, the opening and the reclose where the sequence of events has them.
- On a log of 100,000 decisions with recordings (826 MB, `write_history --recordings`), `--report` took 0.24 s, `--csv` 0.18 s and a plain `explain` 0.11 s; one run each, on a loaded 32-core VM.
- A substation's resident memory grew by 0.14 to 0.35 MB for the smallest to the largest of 24 (15 terminals), with the text log's thread; one run each. It was 7.8 to 10.6 MB before.
- The recorder takes 1.4% of a simulated storm's CPU time by `perf`, nearly all of it for sampling.
- [The outstation's entry](iec104-outstation.md#a-storm-beside-clients) has the storm during which reports are written.

## Speed and size

As the manual stated it at 4ae4ff9c.

`bench/control_room/storm_with_clients.py` runs a storm of 120 substations on an idle 32-core VM, while clients poll, flood and stall and reports are written. Three runs of 600 faults missed none,
as without them. An interrogation of 9,106 points took 0.11 s, and a report at most 0.38 s. On a log of 100,000 decisions, a report takes 0.24 s. Recordings add 4 to 7 kB for each fault of a storm to a master's log.
