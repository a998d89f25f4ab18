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

- instead of the periodic frames, to a master whose frames have waited for 2 ms (4 in the next table). It asks in its heartbeats, and releases the links one by one from 0.2 to 1.2 s after the overload;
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
| A threshold of 2 or 8 ms instead of 4, on 120 substations | 146 and 139 against 140 of 160: within the noise |
| Bidding up to a backlog of 8 ms instead of 3 | 68 against 67 of 80 at F = 10, and 281 against 282 of 300 with 360 substations |

One mistake reached the main branch. A master forgot a gap only if its records came back in order, and a sparse frame overtook them. The standby then refused a masked fault that the holder tripped.
Sending the sparse frames last did not make the test pass. The tracker now keeps a set of its recent complete ticks.

## 360 substations with 200 faults a second

With sparse frames, half of a master's datagrams are urgent frames: 156 for each fault, most from the faulted line's neighbors. While both masters ask for sparse frames, those go at every fourth tick and without
copies, except the first four ticks of a strong fault.

| On time | 120 substations at F = 10, of 80 | At F = 12 | 360 substations at F = 2.6, of 300 |
|---|---|---|---|
| Sparse frames alone | 67 | | 282 |
| Urgent frames at every second tick | 79 | 69 | 290 |
| **At every fourth** | 78 | 75 | 293 |

The remaining misses were in the storm's first 80 ms, before the heartbeats had asked. Thresholds of 4, 2 and 1 ms gave 318, 319 and 320 of 320. The choice is 2 ms, because an ordinary storm's stalls reach 1 ms.

| Real processes, on an idle VM with 32 cores | On time |
|---|---|
| 0.6.0 | 4 / 8 / 8 of 1,000 |
| Before this entry, on other seeds | 145 / 206 / 422 of 1,000 |
| Sparse frames | 698 / 757 of 800; with masters that sleep instead of polling, 917 of 1,600 |
| With the pacing and the threshold of 2 ms | 990 / 995 / 998 of 1,000, and with the last fix 989 / 983 / 993 on other seeds |

Of those last 52 misses, 40 have the stage `substation` and none `master`: 360 substations use 17 of their 18 cores. So a further thread for the master was not built. Its profile had been flat: 29% in the kernel, 11% in the engine and the tracker, 8% in decoding.

## The deadline

[Two cases](master-load.md#the-deadline) had remained.

- A skipped tick that would have tripped was forgotten once a later one was evaluated without a trip. The master now keeps skipped blocks undecoded, and at a decision evaluates the window's skipped ticks. A skipped tick that does not trip no longer shortens the deadline either.
- The checker found 47 deadlines that were 0.1 ms late with 360 substations at F = 3. The guess had been the shedding of old frames, but no command follows that. With a socket 100 times as large there were none: the full socket had dropped a frame's first copy, which the master therefore never held.

## Results

On seeds from 8401, which were not used for tuning.

| | Before | Now |
|---|---|---|
| Links of 10 and 155 Mbit/s: healthy refusals in 480 faults, all on time | 37, on other seeds | 1 |
| F = 10: healthy refusals; on time of 80 | 379; 56 | 0; 79 |
| Into a master in a storm, datagrams/s and Mbit/s | 22,100 and 68, on other seeds | 21,000 and 65 |
| On time of 320 at 20% loss, in bursts of 5 and of 50 | 318 and 274 (0.6.0) | 317 and 270. Seeds 921 to 924 gave 319 and 296, against 319 and 287 |

**The cost:** 40 `mixed` runs from the seed 7700000 have 76.4% of their 5,530 eligible faults on time instead of 77.2%, and no violation. The shorter exchange costs nothing. The next four rows of the first table, with the exact deadline, cost 0.5 points, and the last two
0.4. I did not trace it. A paused or flooded master asks for sparse frames too, and their gaps can forbid the trip of a masked fault after a handover, which is my guess.

## What stands in the way

- **Masters that cannot read their sockets,** from about F = 13 on 120 substations. Sends and receives alone then fill the core. Proposals are repeated while their answers wait unread, which makes it worse. Each fault is reported, and so is every zone that picks up. `SlowMaster` has the expected failure.
- **Links of 2 Mbit/s** cannot carry a large substation's idle ticks beside a fault. `AccessLinks` has the expected failure.
- **Noisy machines.** Four runs of the whole grid on 500 machines, before the pacing, listed 788 to 3,341 healthy refusals for 23,040 faults each. Of all of them, 96% are `missing_frames` and 3% `bad_quality`. Six half-seconds hold a third to a half of a run's, and each run recorded 101 to 405 outages of its network.
  Only one master logged 86% of the masters' rows, so its peer probably had those frames. The history could omit such a row once the peer covers its window, as it does for a substation's `no_holder`. That was not built.
- **A full socket** makes the checker report a deadline as late, because it takes a delivered datagram for a received one.
- **Weak faults.** Of 531, 8 are over 1 ms later than without any hold, by at most 2.5 ms; other seeds had 6, by 3.9 ms. The target is 0.5%. Most began while another fault built up or cleared, whose larger change hides theirs. A threshold of 0.04 instead of 0.06 pu gave 5 instead of 6.
  So did a second element on the change minus its trend, for 7,200 more datagrams a second with waveforms.
- **Idle traffic** stays at 25 Mbit/s: about 17.5 in frames, 4.5 in grants, 1.0 in refusal notices and 0.9 in membership leases. Compact headers and notices, and rarer path probes, would save an estimated 2.3 of the 3. They were not built.
- **Cores** for 88 substations are 2.0 to 2.5 when idle and 4.7 to 5.4 in a storm, 60% of them in the substations, whose [profile](cost-of-a-tick.md) is still flat. Letting an undisturbed substation sleep between its periodic frames saved 11% of the simulator's wake-ups.
  It was not kept, because Sampled Values wake a real one anyway. On seven cores, 291 of 300 faults were on time against 293 with 0.6.0.
- **Memory.** A master of 120 substations had grown to 73 MB. Record slots without the unused tags, and a trace history that fits the trip delays, save 7 MB by count, and the benchmark now has 60 MB. The largest substation has 11.2 MB; [its options](substation-memory.md#after-060) are unchanged.
