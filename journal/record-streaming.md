# Streaming the record

## Problem

Each host wrote its record when the run ended, so a lost host lost all of it, and every machine had to be fetched. Sixteen
storms of 60 s would have recorded about 100 MB, and the target is 50.

## Traffic

The recorder changes items after it has appended them: a claim grows, a command is repeated, a path counts bytes.

| Option | Verdict |
|---|---|
| Start a new record every 100 ms, and join the pieces when reading | Rejected: each kind of item needs its own rule, and a later bid can shorten a claim |
| Mark each change where it is made | Rejected: a new field or a forgotten mark would be lost silently |
| Compare the hashes of all items | Rejected: the cost grows with the run, on a real-time thread |
| Compare the items that changed in the last second, and all of them at the end | Chosen: it needs no code for each kind, and a complete stream equals the recorder's own copy |

The counters of paths change all the time: sending them with each chunk would make 3.4 million updates in a run of 60 s. They go every 5 s, but a path's
new segment goes at once, because the checker needs an injected cut. An item is repeated whole, so frame counts now start a new item every 10 s.

## Logs

Leaving them to the end would make a lost master's whole history unobserved. The recorder therefore reads each node's new entries every 100 ms. I first meant to skip
a log whose files had not changed, but a commit becomes visible only after its sync, which changes no file's size or time. Archived and final logs
omit the prefix that was streamed.

Traces are stored as their hashes. `both_masters_restart.toml` fell from 441 to 321 kB with an identical report, and 10 s of storm from 1,203 to 606 kB. Dropping them fails:
only 34 of 291 confirmations then match a prefix of a log.

## Files

A collector writes one zstd stream for all its hosts. Each command is in three logs within a fraction of a second, which one stream sees and a file for each host
does not. A zstd frame has its checksum at its end, which a dead writer never reaches, so each batch has a CRC. A sender keeps a chunk until the collector has synced it.
One machine still writes whole files at the end: losing it loses the run anyway, and its emulator threads then do no extra work.

## Size

One area of 88 substations ran 400 faults in 20 s, on 63 hosts in network namespaces and on the elastic clock, with the `[network]` and `[authority]`
tables of `many_machines_all_areas.toml`. The collector stored 694 kB and the coordinator 68 kB. Multiplied by 48, for 16 storms of 60 s, that is 37 MB.

This is one run and an extrapolation. A run of 60 s was ended by its time limit on an overloaded machine, and the whole grid was not tried. Real machines add
handovers and repeated commands, and fields that are added to log entries add their size too.

## Earlier records

Version 6 was decoded with the current structs, so any new field would have broken it. Its layout is now a table of field counts, and a record of 0.6.0 gives the
same `report.json` as with that release.
