# Master sites and witnesses

## Problem

Masters were first sited for the shortest worst path alone. With a scenario's delays mapped onto 2 to 9 ms, a simulated
campaign of holder crashes on small areas was only 81% on time. The masters were 4 to 6 ms apart, so the evidence
reached them at different times and no witness was near both, and the old grant expires only two holder-to-witness
delays plus the margin after the crash.

## Options

Share of lines that the closed form predicts late at the worst crash instant; 40 seeds, 2 to 9 ms, failure timeout 2 ms,
grant margin 4 ms:

| Substations | 8 | 12 | 20 | 40 | 120 |
|---|---|---|---|---|---|
| Shortest worst path | 43.5% | 35.5% | 23.4% | 12.8% | 1.9% |
| The same, on a territory of at least 300 km instead of 130 | 38.2% | 32.6% | 19.3% | 6.5% | 0.9% |
| Least deadline excess after a crash, then shortest worst path | 14.0% | 7.2% | 1.4% | 0.2% | 0% |

The guess that small generated grids were merely too cramped for masters 50 km apart was wrong, and that change was
reverted. The last row was kept: hosts and witnesses are ranked by the time that trips would miss the deadline after a
crash of either master, and the worst path may grow by 25% for it. The two rankings were changed together.

Part of that gain exists only under mapped delays: a longer worst path compresses all other delays of the area. With a
utility's own short delays the excess is zero and the ranking changes nothing. Areas under about 20 substations whose
paths really span 2 to 9 ms still miss the deadline for some lines.

## Witness diversity

No plan can keep every single link off the routes of three witnesses to one master: a host with two links already
fails. Requiring it only of one of the two masters would reject a network whose fast backbone is one shared-risk group
with a slower backup. So the constraint is about reachability after rerouting, and disjoint routes are a preference of
the selection, with a warning where a cut suspends both masters' majorities.

## Prediction

The closed form uses the witnesses' own timing constants. Its error through a crash, about 0.3 ms either way, is the
size of the unknown phase of the holder's last bid in its 0.5 ms interval.

The search was later extended, and small areas may get three witnesses: see [failure-class-misses.md](failure-class-misses.md).
