# The IEC 60870-5-104 outstation

## Problem

A control room should see the area's state and trips in its own SCADA system. Debian has no library for the protocol, and the common one, lib60870, is GPLv3.
No client may affect protection.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Types | Only single points: `M_SP_NA_1` in an interrogation and `M_SP_TB_1` for events | An enumerated state in a measured value needs a table in each control room. The protection events (`M_EP_*`) cannot tell a refusal from an inhibited trip |
| A trip | A pulse, with the time of its window | A latched state needs a command to reset it |
| Addresses | Computed from the permanent ids | A counter would need a registry in `plan.json`, and a merge rule for diverged copies |
| The state | `summarize_area()` of the master's own status, as its `/api/v1/areas` | A second implementation without JSON would be faster, but could disagree with `wabp status` |
| Order of data | Pending events before interrogated values, which are read when they are sent | A snapshot at the request could be sent after a newer event, and undo it |
| Threads | One, in rounds of at least 4 ms with 1,024 bytes a connection and 8 new connections | With the HTTP thread's event loop, a flood would delay status and metrics. The rounds are the whole rate limit |
| An address in use | Log it and retry | Exiting, as for HTTP, would end protection for the sake of monitoring |

A status sample can fall between two holders. Sent at once, it would toggle two points of every zone, about 2,000 events in an area of 120 substations. The loss of the holder is therefore sent with the second sample.

## Checks of the format

The standard's text was not available. The control fields, causes and timeouts were compared with lib60870's definitions, and three details come from public issues of lib60870 and iec104-python:
an interrogation's answer has no time tags, a broadcast is answered with the station's own address, and a numbered frame before STARTDT closes the connection.

- tshark decodes every field of each kind of answer in `outstation.DecodedSession.AgreesWithTshark`.
- A client built on lib60870 (commit 7a388e3) ran against a standby of 12 substations through 20 faults and the holder's crash. It interrogated 1,006 points in 11 ms, received the events with the
  times of `wabp decisions`, and got the cause 44 for a single command, a clock synchronization and a read. A trip arrived 54 to 140 ms after its fault, and a miss after about 400 ms.
- The fuzzer found nothing in 4 minutes. Its first version made only 600 runs a second, because each step of a random input threw an exception; it now stops at the second one.

No commercial SCADA system and no conformance test was tried.

## A storm beside clients

`bench/control_room/storm_with_clients.py`, shortened to 600 faults in 30 s, 120 substations, seeds 3701 to 3703, on an idle 32-core VM. Each master has a client that interrogates its 9,106 points
every second, one that floods it, and one that floods it without reading. Another process writes an event report every second. The runs alternated with 454cf6f6, which has neither the outstation nor recordings.

| | 454cf6f6, no clients | With clients and reports |
|---|---|---|
| Missed faults | 0, 0, 0 | 0, 0, 0 |
| Handovers | 0, 0, 0 | 0, 0, 0 |
| Latency above the path, p99, ms | 1.00, 1.02, 0.99 | 1.00, 1.00, 0.97 |
| The same, mean | 0.356, 0.354, 0.351 | 0.365, 0.374, 0.374 |
| The same, maximum | 1.32, 1.24, 1.45 | 2.16, 2.66, 1.58 |
| Longest interrogation, s | | 0.11, 0.12, 0.11 |
| Longest report, s | | 0.34, 0.38, 0.32 |

The mean is 0.02 ms higher and the maximum up to 1.4 ms. The clients and the reports ran on the same cores as the nodes, and their share of that was not separated from the recorder's.
