# The checker rejected a true gap during a rollout

**Found by** the mixed campaign: seeds 16000598, 16000645 and 16000830 had gaps of about 0.45 s "although a node could cover" them.

**Cause.** In each, a bus picks up while its substation and the masters have different files, so no master may cover that time. The substation does not either:
a [shared zone picks up too](../../docs/internals/refusals.md) (16000645), or the rollout restarts it before it has logged its refusals. The checker assumed that masters have every zone.
Why 3fb03bd passes these seeds was not traced.

**Fix.** During a grid change, the checker expects no master to cover a window that the substation refused as `config_mismatch`, from 100 ms before it until its close or a kill within 400 ms.
The gaps remain, and each fault still needs its row.

**Narrowed.** The first version accepted such a refusal of any zone, while any terminal of the grid was removed. A wrong `config_mismatch` could thus excuse its own gap.
The refused zone must now contain a removed terminal, as the check of refusals already required. 320 fresh runs of `grid_change` (200 from seed 61000000, and 120 small ones from 62000000; 37,495 faults) have no violation. How often they needed the exemption was not counted.

**Test.** `CoverageCheck.PickupOfAnUnsharedZoneExplainsOnlyItsOwnGapDuringAGridChange`.
