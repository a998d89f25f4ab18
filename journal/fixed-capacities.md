# Fixed capacities

## Problem

The decision thread does not allocate, so every list in both daemons has a size. Three of them made a large station's healthy zones read unprotected, and about a dozen dropped items without a sign.
No test filled a heartbeat: with every list full, a substation's had about 1,350 bytes by count, and would not have been sent at all.

This list comes from a search of the daemons' sources for bounded vectors, rings, reserved vectors and `kMax` constants. It omits histories that hold a fixed time of ticks, which cannot overflow, and buffers for one datagram.

## Mechanisms

| Question | Options | Chosen |
|---|---|---|
| A list that grows with the station | A larger list: a station has any number of buses, so no size follows from a limit. Bitmaps by index: they need both nodes to have the same zones, and the long lists are those of a mismatch. Pages | [Pages](../src/common/wire/list_page.hpp). A full page covers the keys from its first to its last, so they need no further field, and a short list behaves as before |
| Who holds the counter | Each class, polled by the status: a dozen getters through up to four layers. One for the process: a simulation has many nodes in one. A thread-local scope around each event of a node | The scope. `count_overflow()` is one line at any depth, and other threads count for the process |
| The alarm | One for each capacity, or one with a metric that names it | `capacity_exceeded`, for about a minute, and `wabp_capacity_overflows_total`. It is a warning, because a zone that an overflow affects has its own status or row |

## Counted, with the alarm

| `capacity` | Size | An overflow |
|---|---|---|
| `message_size` | 1,162 bytes | The message is not sent. `MessageSize.FullPeriodicMessagesFitADatagram` and `CodecTest.Largest*` show that none should |
| `socket_buffer` | The kernel's | Loses datagrams, as a network does. It counts once for each sample of the status that finds new drops |
| `open_decisions` | 512 | The oldest is closed early |
| `staged_targets` | 64, formerly 16 | The further substations learn of a handover with the others |
| `deferred_refusals` | By the number of zones | The oldest is logged early |
| `suspect_windows` | 16 for each zone | The oldest is refused |
| `failure_initiations` | 10 for each breaker | The oldest running timer is lost |
| `open_ends` | 64 for each substation, formerly 8 | The further ends wait for a periodic frame or the far end's records |
| `recording_requests` | 32 in a heartbeat, formerly 2 | A refusal has no recording |
| `trace_requests` | 2,048 | The oldest trace is lost |
| `core_report` | 407 terminals | The further terminals' failed cores and lockouts are not named |
| `served_areas` | 32 | The further areas are not named to an order's client |
| `unverified_orders` | 128 at a substation; 512 holders | The order is not kept until it can be verified |
| `text_log` | 64 KiB | Lines are dropped, and the log says how many |

## Counted, with an alarm of their own

| Capacity | Sign |
|---|---|
| The queue to the disk: 15,000 trips at a master, 2,000 at a substation | `wabp_log_dropped_entries_total`, `disk_failed` |
| 20,000 datagrams a second from one peer; frames that waited for a window | `wabp_datagrams_dropped_total`, `datagrams_rejected` |
| 64 datagrams that wait for another attempt to send | `wabp_datagrams_abandoned_total`, and the alarms of the unreachable peers |
| The feed of events, 1 MiB; the outstation's 32,768 events | `events_lost` |
| Rejected orders, in bursts of 20 | The audit has their number |
| 16 pending changes of a GOOSE input | The input is unknown until the oldest that is kept |

## From a documented limit

The planner and the configuration's reader refuse more, by name (`StationZones.RefuseAZoneThatExceedsALimitByName`).

| Limit | Capacities | Test at the limit |
|---|---|---|
| 64 terminals of a bus | A zone's records, evidence and breakers; the recorder's trip signals | `LargeStation.*`, `RequiredLink.*` |
| 8 CTs of a branch, 4 of them remote, in 4 substations | A command's blocks and tags | `CodecTest.LargestCommandFitsARelayRequest` |
| A trip delay of 256 ms | A record's checkpoints | `CodecTest.LargestRecordFitsABlock` |
| 8 neighbors of a dead station, with 8 CTs each | A report's readings; a decision's targets | `CodecTest.LargestDeadStationReportFitsADatagram`, `DeadStationPlan.StationWithTooManyNeighborsIsNotEligible` |
| 8 trip inputs of a breaker | Their bit masks | `GoosePositionTest.TripInputIsNoDoublePointAndHasALimit` |
| 4 sections and 32 breakers of a double busbar; 6 disconnectors of a terminal | Bit masks | Only the refusal of more is tested |
| 5 witnesses | Witness sets, proofs and grants | Every area of 5 or more substations |

## An overflow loses nothing

| Capacity | What happens |
|---|---|
| 96 zone hashes, 24 alternate hashes, 64 exceptions of a dry run | Pages. One round takes 50 ms for each page, or 100 ms in a dry run |
| 8 records of a dry run | Up to 7 further datagrams, and the rest in the next run |
| 48 blocks of a frame or of forwarded evidence; 48 terminals of a request; 110 tags; 4 orders of a page; 128 substations of a coverage entry; 96 points of a recording | A further message or entry |
| 500 missing fragments; 8 early pages of orders | They are requested later |
| 8 deferred frames for each link; 3 KiB of held recordings for each terminal | The oldest is evaluated or logged at once |
| 48 candidates of a refusal notice; its 64 and 32 shared entries; the watchdog's 2,048 slots | Zones or substations share a bound, which errs on the safe side |
| 8 quiet intervals of a substation | The oldest becomes a gap in the history |
| 8 clearances of a zone | The further ones are logged as refusals |
| 8 impulses in a cycle | The last ones are merged |
| A staged decision and a held command for each zone and master | There is no more than that |
| 4 executions of a zone | Older windows have closed |
| 64 recent audit copies; 32 logged verdicts; 4,096 settled windows of the event tracker; 512 cached index keys | These are caches. A forgotten item may be written or read again |
| 64 ASDUs of a Sampled Values frame | An Ethernet frame holds no more |
| 512 HTTP connections, 24 orders in a request, 256 replies of an outstation | The client gets an error, or its connection is closed |

## Cost

A heartbeat and a refusal notice have 4 more bytes of alarms. `AlarmSet` had no free bit.
