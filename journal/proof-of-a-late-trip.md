# Proving that a trip was not executed

## Problem

The history called a decision `late`, `not_received`, once a substation's log had been merged without an entry for it. A crash loses queued entries,
and a replaced disk all of them, so a breaker that had tripped could read as one that had not. Reading the code showed four more ways:

- A restarted substation rejects a window that its predecessor may have executed, and the rejection read as `late`.
- A substation can reject one master's command and then execute the other's.
- After a stalled sync, the log answered "this is my end" while entries were still queued.
- A full queue drops entries.

## Options

| Option | Result |
|---|---|
| Always answer `unconfirmed` | Never wrong, but a cut that has healed would stay unresolved. |
| Keep the merged tick for each substation, and lower it on a restart | One tick cannot describe a hole, and intervals need a new stored format. |
| Log a doubt when the incarnation changes | Wrong whenever the master misses the change, as across its own restart. |
| **Log the proof** | A master adds the outcome `late` when one incarnation spans the window and has no acceptance. Anything that is lost leaves `unconfirmed`. |

No format changed. Outcomes that 0.3.0 logged as `late` keep that answer, and its `not_received` rows now read `unconfirmed`. The incarnation's age
is measured on the master's clock, so a master whose clock is behind at a substation's restart can still prove too much.

A restarted substation must name its new incarnation before the next fault, so it answers its first long poll at once. My first version then
repeated that cached, empty answer forever, because the next request was identical. The random replication test and 2 of 83 mixed runs caught it.

The checker could not see the original defect. It now reports a `late` outcome that every target executed.
