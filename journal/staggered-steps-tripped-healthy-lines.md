# Staggered clock steps tripped healthy lines

## Problem

An independent tester (a model) stepped every clock back by 1 s, within 48 ms of each other. Two healthy circuits tripped. One end had stepped at 416 ms and
measured the tick of 435 ms a second later, during an external fault. The other end had measured that tick just before its own step. Both records had good quality,
and 1 s is a whole number of cycles, so the voltages agreed. Every earlier test had stepped all clocks at one instant.

The new campaign class `staggered_steps` shows how common this was: 27 of 200 runs of 0.6.0 tripped a healthy zone.

## Cause

A stepped clock is distrusted for 0.7 s. A substation repeats no tick after a step of under 1.05 s, so it spent that time measuring nothing, and then went on as if no
time had passed. The earlier record waited in three places: the substation's history, from which an idle frame is sent up to 15 ticks late; its queued frames;
and the master's store, in which a silent substation overwrites nothing.

## Options

| Option | Verdict |
|---|---|
| Bad quality until the clock is 0.7 s past its reading at the step | Covers only a stagger of 0.7 s, and leaves the area unprotected for 1.7 s at a leap second. Not built |
| A step count or a step sum in each record | A restarted substation has neither, so its lines would be refused for ever. The record has no spare bit, and logs store its encoding |
| An identifier of the time base, issued by the masters | Two masters, tie lines and restarts need an agreement protocol for it, and a faulty master could withhold it. Not built |
| Each node discards at its own step what it holds from before | Chosen. It needs no agreement, and holds for any stagger |
| The tag of a record states that its source has just stepped | Chosen for what no node holds: a delayed datagram, a paused sender or a faulty master. It changes no format |

## What each change gained

`wabp campaign --class staggered_steps --runs 200 --seed 1`, about 2,530 faults:

| | Runs with a healthy trip | With a trip after a refusal | Faults tripped or late |
|---|---|---|---|
| 0.6.0 | 27 | at least 1 | 1,720 |
| Records discarded, and the tag | 1 | 3 | 1,723 |
| And bad quality for the first 64 ticks after the step | 0 | 0 | 1,631 |

On d83a03d, 2,000 fresh seeds from 9100001 had no healthy trip and no violated promise; 16,086 of 25,429 faults were on time, 261 late and 9,081 refused. Three runs failed their
recovery probe, on grids with one-core CTs. Those probes are refused without the steps too.

## Wrong guess

Discarding records seemed enough. But the monitor's checkpoints and references are values from before the step too. A fault that began in the skipped time
seemed to begin at the step, in another window for each mix of old and new checkpoints. In 14 of 600 further runs it was refused, and then tripped.
A bus that had been faulted at its step tripped a second later; the simulated CT's saturation, which stands still in skipped ticks, had a part in that.

The last change costs the faults that are present when the ticks resume, which were tripped up to 1 s after their inception, and those of the next 64 to 96 ms.
`all_clocks_step_back.toml` had two of the first kind among its 16 trips. Its test now demands the outcome of each fault instead of that count.

## What remains

A substation that restarts after its step does not know of it, and no verifier can wait an hour for an hour's step. Both rely on the master's discarding, which fails only
if a datagram is delayed by the size of the step, to within a window.

**Tests:** `StaggeredSteps.*`, `SteppedClocks.RefuseTheFaultsOfTheRepeatedSecondAndTripAllOthers`, `ClockStepTest.*`.

## Details at 4ae4ff9c

From `docs/clocks.md` of that commit.

### Backward steps

Clocks never step at one instant. A substation that steps early measures some ticks after its step that another measured before its own, and
an offset of whole cycles shows in no voltage. So nothing from before a backward step of over 10 ms is paired with anything after it:

| Where the earlier value is | What happens |
|---|---|
| A substation's records, queued frames, staged decisions and breaker-failure timers | They are discarded at its step |
| Its references and checkpoints | Its next 64 ticks have bad quality, so a fault that is present when it measures again is refused |
| A master's records | They are discarded at its step, and again where the receive times in its socket's queue fall |
| A record in transit | After a trusted clock steps back by over 50 ms, the substation tags its records as made after a step. It answers `bad_clock` to a remote record with another tag, until 1 s after its clock has passed the step, and for at most 3 s |

A substation that starts in that time knows of no step, so the other ends of its lines reject its records until then. After a step of under
1.05 s, a substation repeats no tick: it measures nothing until its clock has caught up. After a larger one, it starts its measurements anew. A master discards what it saw
in the future once it trusts its clock again, and epochs keep rising.

`wabp campaign --class staggered_steps --runs 2000 --seed 9100001` tripped no healthy zone and lowered no epoch. Of its 25,429 faults, most of them within 2 s of the steps, 63.3% were
on time, 1.0% late and 35.7% refused; none was unreported.
