# Authority through delay spikes

## Problem

On 122 VMs, four misses in five were for lack of authority ([many-machines.md](many-machines.md)). A fault's frames fill
a queue in front of the holder, its grants wait in that queue, and they end before they arrive.

## Reproduction

`bench/hosts/host_queue.patch` gives each simulated master a queue that serves a fixed number of datagrams a second, and
adds an exponential delay to every datagram. With 120 substations, 0.7 ms of that delay and the settings of the real runs,
80,000 datagrams a second gave 79.9% of 1,200 faults on time and 95,000 gave 97.5%. The real 88% lies between, and the mix
of handover causes was similar. It is a patch and not a scenario key, because the emulator's shards share no queue.

## Options

Two ideas were rejected by calculation and not built.

- *Witnesses send grants to every picked-up substation.* A grant ends about 6 ms after it is sent, and the substations
  that miss are 8 to 10 ms away, so it would arrive expired. It would also add about 100,000 datagrams a second to the burst.
- *The substation completes a lapsed holder's command* with grants that cover its send time. Those still have to be
  requested through a witness, which is the two hops that fail today.

So grants must be longer, and a longer grant delays a successor. No setting suits both a quiet network and this one, so
witnesses now learn it from lapses, in two tiers. The first lengthens the margin only as far as a successor's deadline allows.
The second gives that up, and needs two lapses that really delayed a decision.

Faults not on time, with default settings and 0.5 ms of exponential delay, on the same seeds:

| Variant | 40 substations, 60,000 a second, 2,400 faults | 120 substations, 100,000 a second, 1,200 faults |
|---|---|---|
| Before | 44 | 93 |
| First tier alone | 23 | 73 |
| **Both tiers (kept)** | **8** | **62** |
| Also spikes of up to 400 ms, unless the delay is steady | | 62 |
| Also bidding on while holding, although every answer takes over 22 ms | | 77 |

Unplanned handovers fell from 83 to 11 and from 81 to 26. The right column is a deeper overload: its backlog is 30 ms at p99,
beyond the 20 ms over which a master can hold authority. In three of four misses that I traced there, the holder
commanded at once and the command itself was late. Only [a smaller burst](frame-packing.md) helps that.

The steps of 3 and 5 ms and the decay were chosen, not tuned: four delayed decisions cover a spike of 15 ms, and the
decay of one step takes 50 s, so a storm of 20 faults a second settles near one lapse in 1,000 faults.

## Why a lapse alone is not the signal

A paused holder lapses too, and so does one that is cut off in one direction. Counting those would make every later
handover slow in just the cases that need a fast one. A lapse therefore counts only if the bids had no gap and their round
trip rose and fell again. The bids already carry all of that, so the wire format is unchanged.

To check that a busy host does not trigger it, I ran 30 real substations with 20 holder kills, three times with each build,
alternately, at a load average of about 40 on 32 cores. All 450 faults of each run were on time, and the time without a holder
was 8 to 11 ms with both builds.

## Side effects

On real machines, long grants left only 3 of 24 faults on time through a kill, against 10 before. A holder's failure now
clears the second tier; [many-machines.md](many-machines.md) has those runs and the storms.

A planned handover assumed that grants end one margin after they arrive. It now starts from the end of the grants held.

Planned handovers became more frequent in the overloaded simulations (94 against 26), because the holder's queue is the
longer one and its peer therefore looks 2 ms closer. Those in the run that I examined left no gap. This was left as it is.
