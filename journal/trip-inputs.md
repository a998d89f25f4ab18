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

## One input cannot be verified by measurements

Three batches of fresh seeds had each found another healthy trip, and each had added a condition on the other breakers of the zone. All of them failed for one reason:
**a stuck breaker and a breaker that nobody has tripped give the same currents, voltages and positions.** Whatever the other ends do, they can do it while this end's relay is slow or has failed.
Measurements prove that the zone is faulted, but not that this breaker was tripped, nor when. Only a second signal can.

| Option | Verdict |
|---|---|
| The input and an opening of another breaker (the former rule) | Removed. A far end that opens alone tripped the stage, which P6 had to exclude. A spurious input advanced the stage of a stuck breaker (seed 9021), which the campaign had to avoid. A zone with one closed breaker had no early stage |
| The timer counts from the other breaker's opening | Rejected: the same healthy trip, 50 ms later |
| A retrip at the input, and the timer from the retrip | Rejected: it trips three poles without a command, and breaks P1 |
| A contact and its complement | Rejected: GOOSE has no wire to break, so the complement is the same signal twice |
| Fixed pairs of inputs | Rejected: more configuration for no more security. Two main relays with one signal each would need a pair across them |
| Any two of a breaker's inputs, and the timer counts from the later edge | Chosen |

If one input is wrong at any time, the other's edge is a real trip, and the timer starts no earlier than that. No timing argument is left. The earlier edge must still lie within the fault,
so an input that stuck before it does not count, and two failures trip only if both begin during one fault of that breaker's zone. A breaker with one input, or with one signal listed twice,
is a configuration error. The price is a second signal for each breaker, and that a failed input leaves the timer to wabp's own trip.

The differential and the interlock stay, as the current detector of a numerical relay does: they stop two inputs that a relay test asserts together.
The simulator has two inputs for each breaker, and a failure affects one of them. The campaign now also fails the input of a stuck breaker during its fault.

**Former attempts,** all removed. Of 72 faults with an input that stuck 0 to 90 ms after the inception, the first version tripped 31 healthy buses. "Another breaker has opened" stopped those, but in
seed 6042 a bay of a faulted bus opened for its own fault. "And no third has an overcurrent" failed in seed 7029, where the far end lost its source. "At a bus with voltage" failed in 9021.

## What the timer's late start hid

The timer is created after two thirds of the timeout, and at first looked only at the currents of that tick. With two inputs in place, three healthy trips remained, none with a wrong input:

| Case | Found by | Rule |
|---|---|---|
| A breaker between two lines opens for one, and the other's recloser closes it 40 ms later, while the inputs are still asserted | 1 of 300 campaign runs (seed 840100) | A faulted pole must have conducted without a pause since the trip |
| After single-pole clearing, a saturated CT's DC offset keeps the tick current over the detector, and its end gives a phasor of 0.14 pu | 1 of 40 runs with saturation and adjacent faults | A phasor under the detector, or a subsidence current, is a pause too |
| That breaker has a single-pole trip for one line, while the other has a fault in other phases and its relays fail | Reading, then a simulation | Unless each other line of the breaker is proven healthy at the trip, no pole may have paused |

For the last, "no timer if exactly one pole has paused" was rejected: the healthy phase of any two-phase fault loses its load when the far end opens.
Creating the timer at the edge was rejected too, for the refusals that normal clearing would then cause.

**Cost.** Of 200 faults with a stuck breaker and a trip delay of 256 ms, 195 ended within 240 ms, against 197 with the former rule. The median is 196 ms, against 195.

## Current in a pole that had opened

In seed 8016 a single-pole clearing at a ring bus tripped the stage, and a guard was added: no timer while a faulted pole has under half the current of the others. The guess was a CT's subsidence current.
It was wrong. A trace shows a steady sinusoid of 0.19 pu without harmonics, from 30 ms after the interruption. The simulator was returning the adjacent line to service, and closed every breaker of the group,
including the open pole of this one. A pole that conducts again 30 ms after its interruption, under a standing trip, has failed, so the stage was right. The simulator now leaves
an open pole to its recloser, and the guard is removed. It had also delayed the stage of a stuck pole with a weak infeed.

## Shadow mode

A timer from wabp's inhibited trip reports a failure whenever other relays are slow, so it is used only without a valid input. Either timer must stay harmless
after shadow mode ends, and when only the line is shadowed. The record therefore carries that fact to every target: `breaker_failed` without `has_failure_timer`. A real trip restarts the timer.

An area's `shadow off` used to lift a zone's shadow mode, which only rollouts gave. For an operator's order that would arm a zone under test, so only a rollout's copy of an area's order is lifted now.
`spec/shadow.pml` checks all three rules (64,298 states), and fails without each.

The stored record had no free bit for `is_from_trip_input`. It uses that of `rising_current`, which a breaker digest excludes.
