# A tie-break for exactly half of the substations

**Problem.** A master without its peer needed over half of the substations, so an even split [protected nothing](bugs/lone-master-without-majority.md).

| Option | Result |
|---|---|
| Half is enough for the primary | `spec/tie_break.pml` finds two holders (`SKIP_STANDBY_MARGIN`). While one substation gains or loses its vote, the other half is a majority in the standby's files. A change of one vote had been safe in any order |
| Half is enough with one designated substation, or the last one has no vote | The same overlap is missing, by counting. Not modelled |
| Forbid a rollout during a partition | Gives up a guarantee of P5 for availability |
| **Half is enough for a primary that has heard its peer's equal count of voters. A standby with an odd count needs one more vote until it has** | Chosen; the model finds no error for 1 to 13 voters |

**Gain.** With the standby dead and 20 of 40 substations cut off, the primary trips the faults between the others.

**Cost.** A standby that starts while the primary is down, in an area with an odd count, needs 5 of 7 substations instead of 4, or 32 of 61 instead of 31. Areas under 7 have neither rule.

Only one side of an even split can win, so a lone standby with half still trips nothing, and nor does any master with less. That needs authority for each zone.
