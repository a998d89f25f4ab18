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
`promtool check metrics`. The shipped build keeps PIE and the shared libsodium.

Dropping start-up pages with `madvise` was not tried: it lowers the figure, and the first trip then takes the page faults.
