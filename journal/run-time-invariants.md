# Invariants at run time

## Problem

The checker finds a defect only once it breaks a promise in a recorded run, and nothing checked a deployed node. A master that decides one window twice, as one did before 20135c61, breaks none: the substations reject the copy.

## Design

`check_invariant()` is on in every build. Each check restates a rule from the node's own state, after the code that is meant to keep it, and compares only readings of one clock.

| Node | Invariant |
|---|---|
| Witness | A grant starts after the previous epoch's and after the quarantine, is never shortened, and ends within a restart's quarantine. A lower epoch is granted only to a master that claims it. The highest epoch never falls |
| Master | A command has the master's own bid epoch, and no higher one has started. It lies within its grants and the watchdog's lease, and outside any peer grant of its own. No window is decided twice in a row |
| Substation | An accepted command has no lower epoch than the current one, and is within its deadline |
| Both | A decision names only the zone's breakers, and has a record of each terminal |

| Response | Where | Why |
|---|---|---|
| An exception | Tests, simulations, campaigns, and the daemons of `wabp run` | An abort would not name a campaign's seed |
| A line in the text log and the alarm `invariant_violated` | Deployed daemons | Both masters decide from the same frames, so an exit would end both at one fault. The other nodes still verify what this one sends |
| None | `tools/mutation_check.py` | It tests the checker, which an earlier failure would hide |

Withholding the action was rejected: a wrong invariant would then cost trips. The first version had one. It required every breaker of a decision in the zone, but the far end of a breaker-failure stage knows only its own, and 40 tests failed.
The launcher also set the strict response only for scenarios with node events, which a planted defect on real processes showed.

The checks of a decision and of an execution first ran after the command or the trip signal had left, which saved about 0.1 µs. A test or a campaign then recorded the effect of a defect before it stopped, so both now run first.
No test shows the order: only a planted defect violates these invariants.

## Planted defects

A mixed campaign of up to 24 runs and 40 s, in areas of 6 to 10 substations. The cells are the first seed that failed.

| Defect | Invariants | The checker alone |
|---|---|---|
| A witness does not wait for its previous grant | 1 | 1 |
| It grants a lower epoch | 2 | None |
| A substation accepts a stale epoch | 9 | 9 |
| It ignores the deadline | 1 | 1 |
| A master commands for 2 ms beyond its grants | 1 | 1 |
| It decides each window twice | 1 | None |
| A decision names a foreign breaker | 1 | None |

Without a defect, none fired in 90 mixed runs from seed 62000000, with 15,868 faults and 2,163 handovers.

## Cost

Instructions by callgrind, in a simulated storm of 26 faults among 20 substations.

| Check | Each call | Share of the nodes' instructions |
|---|---|---|
| A witness's grant | 39 | 0.02% |
| A command | 48 | 0.002% |
| A decision | 65 | under 0.001% |
| An execution | 224 | under 0.001% |
