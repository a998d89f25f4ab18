# Sparse frames

Figures are simulated unless they say otherwise. A storm has 20 faults a second on 120 substations, and F is `--master-slowdown`. A *healthy refusal* is a refused row of a zone without a fault.

## Problem

Healthy zones were refused under default settings, in four ways. Only the last broke a rule of the checker, so the report now has `healthy_refusal_count`.

| Case | Healthy refusals | Cause, from a trace of every datagram and of each candidate's state |
|---|---|---|
| Access links of 10 and 155 Mbit/s, seed 7001, 80 faults | 28 | One faulted line end sent 6.7 Mbit/s in the two highest classes, for 60 ms. Two at one substation starved its periodic frames for a whole window, and the requests for them too |
| F = 10, 40 faults | 276 | The master's last level of [thinning](master-load.md#thinning) left gaps of 50 ms. A zone under undervoltage needs a complete tick every 20 ms |
| F = 16 | 1,968 | Neither master could read its socket, so the substations refused every pickup |
| The whole grid on 199 machines | 12 violations in one of three runs | All were in the one area whose grid replica was up to 1.1 s late, within its recorded feed stalls. The masters had not observed those windows in time, so the checker was wrong |

The common cause of the first two: a stream had no minimum that was protected. Whoever dropped or skipped frames also dropped the few ticks that a candidate needs.

## Design

The 60 idle ticks a second are that minimum. A *sparse* frame holds one of them, and is sent

- instead of the periodic frames, to a master whose frames have waited for 4 ms. It asks in its heartbeats, and releases the links one by one from 0.2 to 1.2 s after the overload;
- beside them and as `urgent`, by a substation that sent over 2,500 bytes of urgent frames in that period;
- once, and as `urgent`, for each idle tick of a `RecordRequest`, which is now `urgent` too.

A sparse frame costs a master a sixteenth of the decoding. Skipping cannot save that, because a block is coded by columns. The level of 20 ticks a second is gone.

| Each row adds to the last | 10 Mbit/s, seed 7001: healthy refusals; p99 from inception, ms | F = 10: healthy refusals; on time of 40 |
|---|---|---|
| Before | 28; 39.4 | 276; 25 |
| The ends' exchange stops at the command's deadline | 6; 21.7 | 284; 25 |
| Sparse frames on a master's request, and as `routine` for lost frames | 4; 21.8 | 5; 36 |
| Requests and their sparse frames are `urgent`; requests up to a backlog of 16 ms | 3; 21.8 | 0; 38 |
| A late record lets the ticks after its gap answer a candidate | 2; 21.8 | 0; 38 |
| Sparse frames beside many urgent ones | 0; 21.9 | |
| A known differential sends frames at every second tick, and is relayed at every third | 0; 20.9 | |

The second row was a defect. An end replied for 10 ms to each "new" differential, which a sinusoid is after every zero crossing, so the exchange lasted until the breakers opened.

## What did not work

| Idea | Result |
|---|---|
| Requests alone on narrow links | The silence is noticed after 34 ms, and the reply waits behind the burst. It arrived 95 ms after the window's start |
| The last row without the one before it | 1 healthy refusal in seed 7001 |
| Sparse frames after any urgent frame | 0 too, but 1.8 Mbit/s more into a master and a p99 of 22.4 ms |
| Relaying every third tick from the start | A line without a direct path between its ends tripped later. The first 12 ticks are all relayed |
| Asking all substations at once, with 120 extra heartbeats | 140 against 145 of 160 on time at F = 8 and 10 |
| A threshold of 2 or 8 ms instead of 4 | 146 and 139 against 140 of 160: within the noise |

## The deadline

[Two cases](master-load.md#the-deadline) had remained.

- A skipped tick that would have tripped was forgotten once a later one was evaluated without a trip. The master now keeps skipped blocks undecoded, and at a decision evaluates the window's skipped ticks. A skipped tick that does not trip no longer shortens the deadline either.
- The checker found 47 deadlines that were 0.1 ms late with 360 substations at F = 3. The guess had been the shedding of old frames, but no command follows that. With a socket 100 times as large there were none: the full socket had dropped a frame's first copy, which the master therefore never held.
