# Link loads from the encoder

## Problem

The planner added up the sizes of a record's fields by hand, for one frame a datagram. It missed each field that was added later, and it omitted the witnesses' grants.
It agreed with a simulated storm (16.5% planned and 16.4% measured on a grid's worst link) only because it also ignored packing. Coded blocks have no fixed size at all.

## Method

For each shape of terminal, the planner encodes a block of typical records, with 5 bits of noise in each mantissa, and takes every header's size from the codec.
A substation's rate is its periodic frames, its urgent frames at a share of the ticks, and a share of the grants. Only the noise and the urgent share are assumed.

| Option | Result |
|---|---|
| Simulate a storm while planning | Exact, but a storm of 120 substations takes 10 s, and siting needs the rates of each candidate partition. Not built. |
| Urgent frames at a fixed 25% of the ticks | Too low in small areas, where most substations are near each fault: 29 Mbit/s planned against 46 measured for 12 substations, on an earlier build of the format. |
| **A share of 90 / (90 + substations)** | Fitted to the three storms below with phasors from waveforms, as real equipment gives them. |
| Grants at the chosen witnesses | Masters are sited before their witnesses, so the siting saw lower loads than the check, and `Planner.MovesMastersToRelieveALink` failed. |
| **Grants spread over the area** | Consistent, and a witness may be replaced at run time. A link that carries only a witness is understated by up to 2 Mbit/s. |

## Measured

Into the primary, in Mbit/s with Ethernet headers; the busiest second of a simulated storm of 10 to 20 faults a second, while witnesses still answered every bid.
These are the runs that the share was fitted to. `PlannedLoad.*` checks another grid, and fails if the format outgrows the estimate or falls below half of it.

| Substations | Planned | Measured | Measured with waveforms |
|---|---|---|---|
| 12 | 47 | 39 | 45 |
| 40 | 111 | 86 | 111 |
| 120 | 219 | 153 | 200 |

The limit of 50% leaves room for the bursts at a fault's onset. It is cautious: the priority classes let a link that is fuller still carry the frames that decide.
