# Sample times of a COMTRADE record

## Problem

A record may give both sample rates and timestamps. The reader used only the rates, so a synthetic record with a gap of 3 s
read as 39 ms long, without a message.

## What the real records show

| Record | Timestamps |
|---|---|
| One of the three-station records | A real gap of 171 ms between two rates. |
| The two others | The first sample of a new rate follows the old rate, so the reader had put each slow part 19.7 ms late. |
| A record with 83 rates | Sums of intervals truncated to 1 us, which fall 2.3 ms behind the rates in 2.2 s. |
| A FLOAT32 sample | A unit that is wrong by a factor of a million. |
| A binary record | None. |

## Options

| Option | Result |
|---|---|
| Rates only | Misses the gap and misplaces parts of three records. |
| Timestamps wherever they exist | The record with 83 rates is off by 0.1% in frequency, and the FLOAT32 sample is unusable. |
| A timestamp's step wherever it differs from the rate by half an interval | Right for all real records. But timestamps rounded to 1 ms at 960 samples a second would give a false gap every 24 samples, and one corrupt timestamp would shift the rest. |
| That, if the accumulated difference also exceeds half an interval and the next step is not backward (chosen) | Right for all of these. |

Timestamps count only if at least half of their steps agree with the rates. Either way the user gets a note. Extra rows are a
note too, not an error, because one real record has one.
