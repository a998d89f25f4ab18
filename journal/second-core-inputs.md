# Second cores and increments from waveforms

## The increment

The fast differential needs each waveform's change from one cycle earlier, averaged over a tick. At 60 Hz and 4,000 samples a
second a cycle is 66.7 samples, so the two means lie differently between the samples, and any interpolation error appears as a
change of a steady load. The figures for the rejected options are calculated, not measured.

| Interpolation | Error for a steady sinusoid, relative to its peak |
|---|---|
| The estimator's running integral, read linearly | Up to 0.3% at 4,000 samples a second |
| The exact integral of straight lines between samples | 0.002% there, but 1% at 600 samples a second, and more across lost samples |
| The integral of the nominal-frequency sinusoid through each two samples (chosen) | Under 0.0001%, measured from 600 to 30,707 samples a second |

All three are linear. Like the phasors, the increment uses the first sample at or after the tick and no later one.

## A stream that stops

A stream counted as live while its last sample was within `max_delay` of the tick, so each of five ticks waited 5 ms for a dead
core. Now the first timeout marks it dead, and a punctual sample revives it: the delays are 5, 4, 3, 2, 1 and 0 ms. Waiting only
for streams that reached the previous tick would be simpler, but a recovered stream with more latency than the others would
never be waited for again.

## Two streams with one svID

Comparing source addresses alone would call a redundant network a conflict, and would miss a cloned configuration with the same
address. Values for one sample time tell them apart. An intruder with less latency would still be read for a few samples before
the conflict shows, so a new address is ignored until it has delivered a copy or the old one is silent. With the same address
those few samples remain possible.

## Memory of a replacement

Peak resident set in MB, for the largest substation of case1354pegase (39 terminals, two cores, COMTRADE input, 14.3 MB steady),
from `VmHWM` around `wabp-substation --replace`. The history is 450 ticks in single precision, 3 MB; as `Measurement` objects
it would be twice that.

| Design | Old process | New process |
|---|---|---|
| The history is copied, then encoded into one buffer | 20.5 | 18.1 |
| Each tick's buffer is moved and sent as a part | 14.8 | 18.2 |
| The new process also frees its own history first (chosen) | 15.6 | 15.6 |

Wrong guess: I expected the new process's history to be mostly untouched memory. With 10 terminals, both peaks are about 8 MB.

## Telling the masters

A list of terminal ids would add up to 40 bytes to each heartbeat of a small substation with one core. A master and a substation
with the same zone digest know the same terminals, so bits in the order of their ids suffice: 1 byte if all is well, and 2 for eight
terminals with one core.
