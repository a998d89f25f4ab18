# The block codec's speed, and rounding the noise away

## Problem

A real master spent 40% of its time decoding [record blocks](record-blocks.md), and was saturated at a storm's peaks. On the 81,000 blocks a second
of a simulated storm (120 substations, seed 901), a block took 2,600 ns to decode and 5,000 to encode.

## The floor

Writing a record of 304 bytes takes 10 ns, and a tag 60 to 110 ns. A line end's block of 16 ticks has about 300 varying values and 60 first ones. At 3 to 4 cycles for each,
that is about 0.5 us with the writing; a block of one tick needs about 0.08 us.

## What changed

The old decoder built a list of pointers for each of about 95 leaves, and assigned even constant ones to each record. Each varying leaf had its own header and a serial Rice code.

- The first record is coded whole and copied. Only fields that vary are then visited.
- An array is one SIMD register. Each tick has one bit width for all its lanes, so extracting them has no serial dependence. By estimate this costs 0.25 bit a value more than Rice codes.
- One predictor serves a whole array, and a block of two ticks names none.
- The stream is passed by value to the few functions that are not inlined, because stores of bytes would otherwise force its position out of its register.
- Phases B and C of a first value are differences from a balanced set.

These were built together, and not timed one by one. `bench/packing/codec_benchmark` on an idle VM, ff824cd2 against f94a3b80, alternating, in ns (range of three runs):

| Ticks | Decode, before | After | Encode, before | After | Bytes, before | After |
|---|---|---|---|---|---|---|
| 1 | 681-754 | 224-233 | 1,041-1,127 | 483-613 | 46.2 | 40.4 |
| 2 | 1,152-1,242 | 351-400 | 2,342-2,462 | 808-813 | 70.3 | 54.7 |
| 16 | 3,161-3,421 | 1,129-1,422 | 8,079-8,440 | 2,978-3,204 | 155.7 | 162.2 |

The last row's size counts only blocks that fit 255 bytes, so its two samples differ. The storm's blocks fell from 84.3 to 73.5 Mbit/s, and decoded in 640 ns.

Decoding remains two to three times its floor. The profile is flat: 41% in the walk over the fields and the records' copies, 21% in checkpoints, 28% in the series. I attribute it to mispredicted flags, but the VM has no
counters to show that. The encoder also compares every field of every record, and tries four predictors.

| Tried on the storm's blocks, rounded | Mbit/s, from 58.68 |
|---|---|
| Keeping a width that is one too large: for three lanes; for all | 58.80; 59.51 |
| Without the predictor: previous; mean; linear; sinusoid | 58.78; 58.99; 58.72; 59.74 |
| Without a linear predictor over three ticks, which was then removed | 58.73 |

**Wrong guess:** that balanced phases and a code without branches for bytes would halve the checkpoints. They still take about 26 bytes of each line end's block, because in a storm the three differ and are unbalanced.

## Rounding

The source rounds once, by a least exponent, so every node and log has the same record. The error bound includes the rounding.

| Unit, pu | 1 / 4096 | 0.001 | **0.002** | 0.004 | 0.008 | 0.002 with mantissas of 12 bits |
|---|---|---|---|---|---|---|
| The storm's blocks, Mbit/s | 72.8 | 64.0 | **59.5** | 55.8 | 53.2 | 58.7 |

Shorter mantissas gain under 1 Mbit/s, and would coarsen the healthy phases of a large fault. With up to 0.004 pu, 1,856 transient cases gave the same counts as without rounding: 1,351 of 1,424 faults tripped with two cores and
849 with one, and no healthy trip. The median with one core rose from 17.8 to 18.1 ms. But a replay test of one core on a line with a switched reactor no longer tripped, so the limit is 0.002 pu, or half of the CT's noise if that is less.

What the rounded blocks hold, in Mbit/s: checkpoints 15, currents 14.6, samples 13.6, voltages 3.5, bounds 3.2.
