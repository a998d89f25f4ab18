# The physical limit of a handover

## Problem

With `--strict`, a holder killed in mid-decision failed always on paths of 9 ms, and often on narrow delay ranges and in areas under 10
substations. In areas of 10 to 40, about one fault in 10,000 was still late after a holder's failure.

## The limit

Let the holder h fail at time t, and let d be a one-way delay. For each witness w:

- A holder whose datagrams are lost from t on sees no difference until t + d(h,w) + d(w,h). If it holds authority continuously when nothing
  fails, it holds it until then, and an exclusive successor cannot start earlier.
- No grant that depends on the failure reaches a breaker b before t + d(h,w) + d(w,b).

The trip waits for the larger sum at a majority of the witnesses. Equal paths over 7.5 ms therefore always miss 15 ms, and paths of 6 to 9 ms miss it
for distant lines. Masters that alternate in fixed slots would escape the first bound. That was not built: an epoch would no longer be an
unbroken tenure, and every decision would wait for a slot or come from the slower master.

Release 0.3.0 took up to 1.45 ms longer than the limit, and more where the standby's notice reached the witnesses after the holder's silence.

## Options

Aimed scenarios from a scratch generator cut the holder off for 25 ms at each decision: line faults of 0 to 30 ohm, 0.2 ms of jitter, 0.1% loss in
bursts of two. The cells count late faults.

| Paths, ms; substations | Faults | 0.3.0 | Short timers | Also without waiting for the notice |
|---|---|---|---|---|
| 5 to 9; 10 to 40 | 210 | 55 | 26 | 22 |
| 6 to 9; 10 to 40 | 210 | 162 | 117 | |
| 7; 10 to 40 | 210 | 200 | 61 | |
| 2 to 9; 4 to 7 | 700 | | 33 | 26 |

On fresh seeds:

| Paths, ms | 2 to 9 (4 to 7 substations) | 4 to 9 | 5 to 9 | 6 to 9 | 5 | 7 | 8 to 9 |
|---|---|---|---|---|---|---|---|
| Faults | 700 | 350 | 350 | 350 | 350 | 350 | 350 |
| 0.3.0 | 53 | 4 | 65 | 284 | 0 | 338 | 340 |
| Both changes | 16 | 1 | 20 | 201 | 0 | 114 | 341 |

- **Short timers** (0.25 and 0.65 ms) are the planner's choice for each area. A witness could shorten its timeout by itself, but it does not
  know its delay to the breaker, so it would have done so in every area.
- **Not waiting for the notice** had been rejected because it was armed all the time. It is now armed for 30 ms by the witness's own
  measurements. My first version used any urgent frame, and a power swing armed it: 89 stalls of 3 ms caused 19 to 29 handovers. With only the
  abrupt onset they cause none, and the late faults hardly changed (19 and 20 at 5 to 9 ms, 106 and 114 at 7 ms).

The cost is needless handovers during faults, in the areas concerned. On real processes on a busy host (load 24 on 32 cores), a storm of 40 faults in 20
substations had 9, 16 and 19 at 5 to 9 ms, where 0.3.0 had 0, 0 and 1; at 7 ms it had 5, 6 and 15 against none. Both versions had the same number
of faults on time. I did not separate the two changes' shares of that cost.

## The checker

My first miss cause used both bounds, the actual witnesses and the largest jitter. It explained all but 5 of 648 late faults. The review rejected
it, because a bad choice of witnesses would excuse itself. The cause now uses the nearest substations of the area, without jitter. The record has no
paths between substations that are not witnesses, so only the round trip remains. Paths of 7 ms and more are excused. Most late faults at
5 to 9 and 6 to 9 ms still fail `--strict`.

## The last late faults of the classes

21,000 faults of the three holder classes in small areas had two late ones (`holder_isolation`, seeds 7200056 and 7200117). In both the holder
decided one tick after the standby, as it does when a burst takes both copies of a frame, and then failed. The cells count late faults of 2,800, in
areas of 10 to 18 substations with 9% more loss towards the masters.

| Two copies | Four copies (kept) | Planner's margin of 2 ms instead of 1 | Short timers from 13.4 ms |
|---|---|---|---|
| 11 | 3 | 16 | 13 |

I expected most from the last two, which gave nothing. On fresh seeds with 5% loss, 0.3.0 had 12 late of 4,200 and all changes together 2. Four copies
add about 2% to a storm's datagrams (calculated).

`wabp campaign --class holder_isolation,holder_pause --substations 10 40 --faults 30000 --seed 7500000` then had no late fault, and one
refusal by the fault rule in each class. A fault of these classes costs about 110 ms of CPU.

## Left alone

- Two late `storm` faults (seeds 7200163 and 7200592) were bolted faults near a line's end, beside another fault. The rule first tripped 49 and 57 ms after
  inception, in windows that began 25 ms or more before it, so the commands arrived after the windows had closed.
- In a mixed campaign of 100,072 faults, 48 were late without an injected cause. Of 14 that I read, the holder refused seven as `window_closed` while its
  peer decided, and two reached a closed window. Five lacked a usable holder amid overlapping failures, and were not traced further.
- Seed 830402 of [benchmark-runs.md](benchmark-runs.md) was a run of real processes whose record is gone, and it does not reproduce.
