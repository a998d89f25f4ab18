# Wire format and clock supervision

## One codec

Messages, log entries and the simulator feed need the same properties: no allocation, bounded lists, one encoding for each
value (MACs and signatures cover it), and rejection of any value that could overflow later. Protocol Buffers allocates and is not
canonical; FlatBuffers spends too much of 1,200 bytes on offsets. Hand-written codecs would state each layout twice. The codec
instead walks aggregates with Boost.PFR, so a struct is its format. The price is that an innocent field change alters the format,
which a test with literal bytes guards only for one message. Decoding was 1.2% of the master's profile in the ingest benchmark.

## Replay protection without a disk

A counter needs storage to survive a restart, and a handshake costs round trips when a master returns. Sequence numbers start
at the process's start time in nanoseconds instead, datagrams older than 1 s are dropped, and so are those sent before the
receiver started. A substation allows 20 ms before its start, because a replacement process must accept commands that were in
flight; windows from before a plain restart are refused separately.

## Evidence in a command

Forty records do not fit a datagram beside a proof. But every record of a bus zone comes from the target itself, so the target
looks them up in its own history, and a command carries at most three remote records.

## Clock supervision

This describes 0.4.0; [clock-supervision.md](clock-supervision.md) replaced it.

A step is visible locally, as a change of realtime minus monotonic. Drift, and a clock that was wrong at the start, are visible
only to peers, as a difference between the least delays of the two directions.

- A change of path delay looks like an offset until both minima have aged out, which takes up to 0.7 s. Disagreement must
  therefore last 1 s.
- A node starts distrusted. Otherwise a restart would launder a stepped clock for that second.
- A 0.3 ms step is inside the 0.5 ms tolerance, so peers alone would accept it. After a step, the offset must also be below half
  of that step.

Wrong guess: that the 30% slope covers any error inside the tolerance, since 0.5 ms is 19% of the through current. The campaign
tripped healthy lines at 0.1 to 0.5 ms of drift. The tolerance cannot shrink to 0.1 ms on asymmetric paths, so the fix belongs to
the fault rule; see [protection-supervision.md](protection-supervision.md).

### Drift inside the timeout

The independent review found healthy lines tripped throughout the second in which a drifting node already measured its offset.
P6 does not cover a misaligned measurement, but the node had the evidence. A shorter timeout would blind an area whenever a
queue builds in one direction. The two causes differ in the round trip: drift leaves it constant, and a delay change of `d` in
one direction moves it by `d` and the offset by `d / 2`. An offset that is still above the tolerance after subtracting that share
now counts after three reports. The minima also age in seven steps of 50 ms instead of two of 250 ms, since the estimate lags by
their window.

The first reference was the least round trip of the agreeing reports. Four campaign runs defeated it: a drift of about
4,000 ppm for 0.2 s shortens one direction at once and lengthens the other only when its minima have aged out, so the reference
learned a round trip that never existed. After its first six reports it now moves by at most 5 us a report.

| Healthy trips | 1 s timeout | Least round trip | Rate-limited reference |
|---|---|---|---|
| Excused; 6 of 24 substations drift by 400 ppm, 140 faults | 8 | 0 | 0 |
| The same at 2,000 ppm | 32 | 2 | 7 |
| Not excused, in the four campaign runs | not run | 13 | 0 |

At 2,000 ppm the lag of the minima alone is 0.3 ms. A free-running crystal drifts by under 100 ppm.
