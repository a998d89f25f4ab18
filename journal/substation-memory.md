# A substation's memory, and its HTTP library

## Problem

The budget is 8 MB resident. An idle substation had 8.9 MB, of which only 1.4 MB was anonymous: the rest was mapped
library code.

## Options

Resident size from `/proc/PID/status`, one run each.

| Program | kB |
|---|---|
| An empty C++ program | 3,276 |
| The same, linked to Debian's cpp-httplib, which loads OpenSSL | 7,464 |
| The substation with Boost.Beast, all libraries shared | 8,932 |
| With SQLite, zstd and libsodium static, and `--gc-sections` | 8,816 |
| With libstdc++ and libsodium static, fmt, spdlog and toml++ compiled in, no prometheus-cpp, `--gc-sections`, no PIE | 6,768 |

cpp-httplib costs 4.2 MB even when unused, so the server uses Boost.Beast; only the `wabp` client uses cpp-httplib.
Linking the C libraries statically was the obvious guess and gained 1%: their code is mapped either way. The shared C++
runtime (1.65 MB) and the libraries that depend on it (0.9 MB) were the cost. One shared C++ library brings the runtime
back, and prometheus-cpp has no static or header-only form, so the metrics are formatted directly and were checked with
`promtool check metrics`. The shipped build keeps PIE.

Dropping start-up pages with `madvise` was not tried: it lowers the figure, and the first trip then takes the page faults.

## Growth in storms

Short runs showed 8.0 to 8.7 MB. A 300 s storm of 20 faults a second in 24 substations showed that the largest (14 terminals)
kept growing, to 9.26 MB after 180 s. Two causes were found by reading: every page of the log queue's 512 KiB ring becomes
resident in time, and the first compressed batch maps zstd.

Each row adds one change. The figure is that substation's resident set after 12 s, one run each; equal programs differed by up to
0.1 MB.

| Change | MB | Kept |
|---|---|---|
| None | 8.31 | |
| SQLite, zstd and libsodium static | 8.13 | yes |
| A 16 KiB ring in front of the backlog ring; no compression below 32 KiB | 8.08 | yes: these end the growth |
| The replacement's 400 ticks in single precision, in one array | 7.80 to 7.89 | yes |
| `-Os` for configuration, HTTP, command line and bundled libraries; packed relocations | 7.28 | yes |
| `malloc_trim` after start-up | 7.37 | no |
| The testbed's injection library without the shared libsodium | 7.16 | yes |
| No PIE (after 8 s) | 6.96 | no: the daemon parses network input |

Over 300 s the result was 7.14 MB after 30 s and 7.18 MB from 150 s on. The master stayed at 25.88 MB from 120 s on.

The aim of 7 MB was missed. Of the 7.2 MB, 1.6 MB is anonymous; the rest is clean mapped code, of which libc has 1.5 MB, libm
0.7 MB and the injection library 0.2 MB. The wrong guess was that unused code stays on disk: of the program's text, only about
the size of zstd was not resident, so its size matters more than its use.

## After 0.6.0

The largest substation passed 10 MB, and the first guess was the new `mlockall`. It was wrong: 0.6.0, which locks nothing, is almost as large.
These are MiB after 5 s of a storm on 24 substations, one run each.

| | Median | Largest (14 terminals) | Its anonymous memory | Its mapped files |
|---|---|---|---|---|
| 0.6.0 | 7.6 | 9.6 | 3.2 | 6.2 |
| With locked memory and wire format 4 | 8.2 | 10.3 | 3.5 | 6.6 |

The program's text has 4.0 MB, of which SQLite has 0.9, zstd 0.6 and libstdc++ 0.4. The kernel maps 64 kB around each fault, so nearly all of it is resident.
Of the anonymous memory, 1.0 MB is the 450 ticks for a replacement, 0.5 the record history, 0.3 SQLite and 0.2 the simulated equipment.

| Option | Gain | Why it was not taken |
|---|---|---|
| Release all mapped code after start-up, and lock what returns | Largest 10.2 to 8.7, median 8.1 to 6.9 | The code of the first trip would be neither mapped nor locked, and the peak would hardly fall |
| Record the ticks only once a replacement has connected | 1.0 MB by count, and 4% of a tick | Each replacement would take 0.45 s longer, where a rolling change now waits 0.1 s for each substation |

Both together would still leave the largest at about 8 MB. The budget stays missed. The mapped files are clean pages that all processes of a host share.
