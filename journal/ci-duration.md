# The duration of CI

## Problem

`.ci/run` took 32 minutes on 32 cores: 14.5 for `make test`, and then 10 to 17 for the sanitized campaign, beside lint (5) and the fuzzers (7.6).
All steps together need about 18,000 CPU-seconds by estimate, which is under 10 minutes of that machine. Most of the time was idle cores:

- About 100 tests on real processes run one at a time, for several seconds each.
- The campaign's longest runs are about ten times its mean, and each had one thread.
- A fresh clone has no test durations, so `ctest` started the six longest tests, of 3 minutes each on a loaded machine, last.

## Options

| Option | Result |
|---|---|
| Lint, the campaign and the fuzzers run beside the tests, at idle priority | Chosen. The tests on real processes use the elastic clock, and preempt those jobs at once |
| The serial tests run beside the parallel ones | Rejected: that load has the priority of their clients and log threads |
| The checks start with the build | Rejected: the build fills the cores anyway, and four builds at once could exhaust the memory |
| The daemons under TSan run in the background too | Rejected: they have deadlines. They follow the tests |
| The simulation tests get a `COST`, and so start first | Chosen |
| The campaign's last runs take the ended threads | Chosen; see parallel-simulation.md |
| Fewer runs or seeds | Rejected: less coverage |

With fewer than 8 jobs, the steps run in sequence. ccache gets the checkout as its base directory, so a second checkout builds from the cache.
