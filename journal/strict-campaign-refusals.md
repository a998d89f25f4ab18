# Two cores refuse a fault that the checker expects on time

**Found by** the random campaign: `wabp campaign --class classic --strict --runs 200 --seed 77000 --one-core-percent 0 --output DIR` fails
the seeds 77100 and 77193. Each has a transient fault near a line's end, a reclose after 200 ms, and a refusal as `alignment_unverified`.

**Open.** The cause was not traced, and no fix was tried. Both seeds also fail without the bounds for taps, surges and undeclared shunts.
