# GOOSE trips, tests and positions

No device was available, so these decisions are reasoned from manuals and checked only against tshark.

## Test frames

A trip-path test should reach as far as possible without opening a breaker. GOOSE offers the simulation flag, but its effect
is the subscriber's choice. A device in simulation mode switches to simulated messages once it has seen one (IEC 61850
TISSUE 1151), and whether a first-edition device acts on a test message is left to its vendor. A test that may open a breaker
must not be the default, so `sends_test_frames` is off until an engineer has checked the subscribers. The test frames have
counters of their own: in the real stream they would leave gaps in `stNum` for every subscriber that ignores them.

Those counters first shared the real `gocbRef`, as a test set's do. libiec61850's subscriber keeps one pair of counters for
each reference, whatever the flag, and marks a frame invalid if its `stNum` equals the previous frame's and its `sqNum` is
not higher. So a test made real frames invalid.

| Option | Effect |
|---|---|
| One sequence for both | Each alternation of real and test frames is a new `stNum`, and the real ones have gaps. |
| Disjoint ranges of `stNum` | Passes that check, but a subscriber that discards lower numbers may then discard a real trip. |
| A second control block (chosen) | No subscriber of the real block sees a test frame, even one that ignores the flag. A device must subscribe to the second block to see tests. |

The rule was read in libiec61850's source; the change was checked with tshark only.

## Time quality

The quality belongs to `t`, the time of the last change, so the first version published a new `stNum` when the clock's state
changed. Every start then had a second state with unchanged data, which a subscriber logs as an event. Keeping the quality of
the change would report a starting substation's unverified clock until its first trip. Each frame now has the present state.

## Unknown positions

An open end permits a line trip. Three options for an expired or bad position:

| Option | Effect |
|---|---|
| Keep the last value | A breaker that closed since then would still count as open. |
| Invalidate the terminal | One lost subscription would turn off the protection of every element at its bus. |
| Count it as closed, and raise an alarm (chosen) | The terminal is judged from its currents alone. |

Only the two validity bits of a quality were read, and only with `quality_index`, and any bit string passed for a position: an
invalid quality (01) at a shifted index read as open. Now all 13 bits count, the next entry is the default quality, and both
sizes are checked. Requiring `conf_rev` would have caught every changed data set, but would have refused existing configurations.
A subscription instead keeps the revision, name and types of its first usable message.

## Codec

libiec61850 is GPLv3, and the decision thread must not allocate, so the BER subset is written here in about 150 lines. All
827 GOOSE frames of a capture of real relays decode, and tshark reads the same fields from their re-encoded form. The
first version had no structured entries, but the capture has 48, so an index now counts the members of structures.

## Clock steps

The adapters first kept their timers on the system clock. A backward step then held a trip asserted and stopped the heartbeat
for the length of the step, and a forward step ended a pulse early. The publisher now uses the monotonic clock, and the
system clock only for the frame's `t`. Reading the other adapters for the same defect found two more: an open position stayed
valid, and the Sampled Values source gave no measurement, for the length of a backward step. Their inputs have kernel
timestamps on the system clock, so they detect the step and discard their state. Each case has a test with a step of one hour.
