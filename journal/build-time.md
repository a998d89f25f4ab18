# Build time

## Problem

`make demo` must build on a fresh machine with 2 cores. A full build cost over 35 CPU-minutes, and Ninja's log showed no
dominant file: each of about 300 sources parsed the same Boost, fmt, JSON or CLI11 headers and instantiated the same
codec templates. `make` also installed Chromium, clang and tshark, which only the tests need.

## Options

CPU seconds with g++ 12 on a 32-core AMD EPYC VM under other load. Repeats of one command differed by up to 35%.

| Change, cumulative | `wabp` (15 sources) | `substation` (9) | Authority tests (5) |
|---|---|---|---|
| Separate sources, `-O2 -g1` | 241 | 33 | 47 |
| One translation unit | 35 | 10 | 24 |
| Without `-g1` | 40 | 12 | 24 |
| `-O1` for cold code, `-Og` for tests | 40 | | 17 |

Three more concurrent repeats of `wabp` gave 32 to 40 s of user time with `-O2 -g1`, the same with `-O2`, and 27 to 36 s
with `-O1`.

- **Unity build**: nearly all of the gain. Four name clashes and the CLI's registrations had to be renamed. The cost is
  that an edit recompiles its directory, and that a compiler needs up to 1.2 GB, so the job count follows the memory.
  clang-tidy reads the same translation units.
- **Lower optimization**: a small gain. The first guess, that the optimizer dominates, was wrong: `-ftime-report` gave it
  45% of `master`. `-O0` was no faster than `-Og` there (13 s and 11 s).
- **No `-g1`**: one measurement of `master` suggested 20%; the repeats show no gain above the noise.
- **A bounded field count for Boost.PFR**, which searches down from an aggregate's size in bits: clang's time trace
  showed 1.7 s for one message. With g++, parsing went from 8.9 to 6.9 s for `wire` and from 10.5 to 10.2 s for
  `storage`. Rejected, because it needs PFR's private functions.

At a load average of 40 to 60 on the 32 cores, the programs then took 19 CPU-minutes, and the tests and benchmarks 10.

## What it broke

A static library of one object file links whole. The injection library, which every node preloads, began to load METIS,
libcsv, toml++ and fmt: `--as-needed` decides before `--gc-sections` removes their callers. The few sources that it and
`wabp-substation` take from larger libraries therefore compile separately. With `-ffunction-sections`, the text segment of
`wabp-substation` went from 2.9 to 2.4 MB, and that of `wabp-master` from 2.0 to 1.6 MB.

The linker keeps one copy of each inline function, which could be a less optimized one. `nm` showed that `admin` and
`config` share only exception handling and a string destructor with the decision path.
