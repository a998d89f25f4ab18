# Starting the breaker-failure timer from main protection

## Problem

The timer started at wabp's own trip. With a delay of 256 ms, a stuck breaker was cleared after about 440 ms, although its relay had tripped it at 20 ms.
In shadow mode no timer ran at all. A spurious initiation, however, is the classic cause of a false bus trip.

## Options

| Option | Verdict |
|---|---|
| Input and current detector, as in a numerical relay | Rejected: a spurious input trips the bus on load |
| The same with an overcurrent and a forward direction | Rejected: an external fault now lasts over 120 ms whenever its main protection fails |
| The input waives the trip delay, and wabp's own trip starts the timer | Rejected: wabp would trip three poles, and lock out, on every fault. As a late retrip it clears no sooner than 160 ms plus a breaker |
| The master supervises the stage by the adjacent zone | Rejected: the substation could not verify it, and a tie line's zone has other masters |
| The stage's evidence includes the far ends | Rejected: it changes every plan and the size of commands |
| The substation runs the zone's rule and interlock itself, on records that it requests from the far ends | Chosen |

The request costs about ten datagrams for each end of a fault. The proof is taken at the edge, while all ends still feed: later, a weak stuck end may be under the pickup.
The timer is created only after two thirds of the timeout, and only if a faulted pole still conducts. A normal clearing thus leaves no timer, and none of its many refusal paths runs.

## An input that sticks during its own zone's fault

The first version took that for a relay whose trip wire is broken. A review showed that one failed input then tripped a healthy bus while the sound breaker waited for its trip.
The campaign had drawn no such input.

| Option | Verdict |
|---|---|
| A retrip at the input | Rejected: it trips three poles without a command |
| A second input, of this or another breaker | Rejected: one relay's signal can feed several, and the records carry no far inputs |
| Another breaker of the zone must have opened, before wabp's own trip and half a timeout before the stage | Chosen |

Of 72 faults with an input that stuck 0 to 90 ms after the inception, the checker reported 31 healthy trips before and none after. The 72 with a stuck breaker
cleared in the same time (median 194 ms, largest 206). The ends now request records until a breaker opens, for about 30 ms more.

One open breaker was not enough: in 1 of 48 campaign runs (seed 6042) a bay of a faulted bus opened for its own fault. No other breaker may now still have an overcurrent.
In 1 of 36 more (seed 7029) the far end's current ended while its breaker stayed closed, just after a nearby line had been cleared. A pole now counts as open only at a bus that has its voltage.

**What remains.** If the breaker is stuck too, a spurious input can advance its stage by up to half the timeout, less an interrupting time. A zone whose only closed breaker sticks waits for wabp's own trip.
Without the differential an input starts nothing, although a conventional relay would.

## A residual reading in an open pole

In 1 of 36 campaign runs (seed 8016) a single-pole clearing at a ring bus tripped the stage. The open pole still read 0.145 pu, beside 1 pu of load in the others.
The source of that reading was not traced. A CT's subsidence current is likely: the timer is created after the interruption, and so lacks the peak that identifies one.
An input now starts no timer while a faulted pole has under half the current of each other pole. If that pole is stuck, wabp's own trip starts the timer.

## Shadow mode

A timer from wabp's inhibited trip reports a failure whenever other relays are slow, so it is used only without a valid input. Either timer must stay harmless
after shadow mode ends, and when only the line is shadowed. The record therefore carries that fact to every target: `breaker_failed` without `has_failure_timer`. A real trip restarts the timer.

An area's `shadow off` used to lift a zone's shadow mode, which only rollouts gave. For an operator's order that would arm a zone under test, so only a rollout's copy of an area's order is lifted now.
`spec/shadow.pml` checks all three rules (64,298 states), and fails without each.

The stored record had no free bit for `is_from_trip_input`. It uses that of `rising_current`, which a breaker digest excludes.

## Open

Seeds 9000 to 9035 of `backup_duty` with two cores (1,778 faults) have two violations, and no test yet. In 9021 a spurious input advanced the stage of a breaker that was stuck.
In 9026 a fault that lasted 123 ms, beside two others, read `cleared_by_main` with a delay of 100 ms.
