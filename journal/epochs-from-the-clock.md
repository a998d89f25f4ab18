# Epochs from the master's clock

## Problem

A master took an epoch above every one that any witness reported, and a witness kept the floor that it derived from its
clock at boot, even once that clock had been corrected. One witness that booted an hour ahead so put the area's epoch
an hour ahead. Nothing is on disk, so when the masters and witnesses later restarted, the epoch fell to the true time,
while the other substations kept the high one. In `epoch_falls.toml`, 1 of 9 faults was on time, and the checker passed
the run. By the same path, `UINT64_MAX` from one witness wrapped the epoch.

## Options

| Option | Verdict |
|---|---|
| Reset the witness's floor after a clock fault, and nothing else | Fixes the scenario, not its kind: any reported value still inflates the epoch. Not built alone. |
| Store the highest epoch | Fails on a lost disk, puts a sync before a handover, and makes an inflated epoch permanent. Not built. |
| Exceed the quorum's value instead of the largest | Survives one witness, but not three that boot with the same wrong clock. Not built. |
| The epoch is the master's trusted clock | Chosen. No message is an input, so every receiver can refuse a value from its future. 9 of 9. |

The unit is half a microsecond, not half a tick. A master then never waits for the next tick to get a fresh epoch, and
each new epoch exceeds every logged one of 0.4.0, however inflated, without a migration. A double holds it until 2112,
which matters for JSON and the metrics. Generations use the same function.

## What the clock alone did not fix

Refusing absurd values is not enough, because plausible ones blocked authority too. Each has a test in
`tests/authority/faulty_node_test.cpp` and a mutant.

- A witness that always reports the present as its highest epoch made the standby take a fresh epoch at every bid, so
  no grant ever matched. Ignoring a minority altogether would leave the standby's bid without the restarted witnesses
  until it needs them. A minority now causes a fresh epoch at most every 100 ms, and not while a decision is staged.
- A witness that reports a low epoch and never grants completes a quorum that does not exist. The same 100 ms end that wait.
- The tally took the witness set from the longest grant, so one long grant chose the quorum. It now takes the best set
  that two grants name. The checker already counted every named set.
- A master adopted the members in any one substation's `Appointment`. Requiring two would deadlock an area of two or
  three voters in which only one heard the dead peer's last change, so one suffices for a master without an appointment.

## Wrong guesses

- The checker first ordered claims by the times in them, since intersecting quorums order those whatever the clocks do.
  It then missed the fall in `whole_area_clocks_ahead.toml`, where the high epoch's times are an hour ahead too. It now uses true time.
- In that scenario, rising epochs and protection exclude each other for an hour. Nodes discard the future epoch, and the
  checker reports the fall without an exemption. That was a wrong guess too: a [lead](epoch-falls-after-a-shared-wrong-clock.md) gives both. [backward-clock-steps.md](backward-clock-steps.md) has the rest of that state.
- The first Spin model of the new rule let a master bid epoch 0, and found a fall within 11,000 states. The C++ had no such path.

## Cost

None that the simulator shows. The same tree with the old and the new `src/authority`:

| `wabp campaign` | Old | New |
|---|---|---|
| `--class holder_crash --substations 10 30 --runs 40 --seed 7200000`: on time; p50 / p99 ms | 2,000 of 2,000; 10.17 / 13.95 | 2,000 of 2,000; 10.17 / 13.96 |
| The same for `holder_isolation` | 2,000 of 2,000; 10.09 / 14.06 | 2,000 of 2,000; 10.12 / 14.10 |
| `--runs 30`: eligible faults on time | 4,138 of 5,468 | 4,155 of 5,468 |

Those 30 mixed runs do not make the old code's epoch fall, which takes a wrong boot and then restarts of the masters and
all witnesses. The checker therefore also fails an epoch that is ahead of its master's clock; the mutant of the old rule
fails at seed 18. With the faulty witness and the timeout, the Spin model grew from 0.59 to 1.21 million states.
