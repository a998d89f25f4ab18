# Five false violations of the checker

A false violation hides real ones: two of these read as breaches of P1, and stayed untraced for a release. Each
correction is as narrow as its cause. Its test also gives the nearest real violation, which must still be found.

| False report | Cause | Correction | Wider option, rejected |
|---|---|---|---|
| P1: no master had the frame (mixed seed 17000667) | A clock stepped back by 1.6 s for 2 ms. The earlier ticks displaced the frame from the recorder's ring, and the frame's second copy then took the slot as new | A tick that reclaims its slot resumes from the displaced delivery | The lesser of both deliveries in the trace. It would count the first pass's delivery for a tick that a restarted substation measured again |
| P1: executed under an older epoch | A salvage appends entries in file order, and the final log was read before the archived ones | Logs are read in order of time, so an entry's earliest copy gives its position | Sorting by the entries' times, which clock steps reorder; skipping salvaged logs |
| P4: neither decided nor refused | A substation removes a step of 1.05 s or more from its refusal's date, and the checker removed it again | For such a reporter and error only, the date also counts as it stands | Both readings for every refusal |
| P4: a healthy zone refused (mixed seed 18003329) | `config_mismatch` is the documented answer during a grid change | Accepted for a zone with a removed terminal or breaker, while it is removed | Accepting that reason always, or any reason during a grid change |
| P7: inhibited with no order | An operator's own `wabp block` is not in the scenario | On real processes, the logs' other orders count as given and never as confirmed | The released exemption: no P7 check at all for a real run without scenario orders. It is deleted |

A sixth came with epochs that lead the clock by whole seconds (mixed seed 32000056, P5). The checker inferred the lead
from the deadline of the epoch's first decision. A master that resumes from a pause stages expired decisions, so its new
epoch was dated 1 s early and seemed to hold during its own grant. The send time now bounds that inference too.

`check_confirmations` skipped a confirmation without a word if no recorded log of the peer had the confirmed prefix, as
after a lost disk. The report now has `unchecked_confirmation_count` beside `confirmation_count`.

**Limit.** The checker verifies no signature, so on real processes it would accept an order that a node had invented and
logged. In virtual time it would not.

## Two more after staggered steps

Of 300 runs of the class `staggered_steps` from the seed 52000000, two reported a violation. Both were the checker's conversion of clock readings.

| Seed | Report | Cause | Correction |
|---|---|---|---|
| 52000157 | P2: a trip after a refusal | All clocks stepped forward by 1.4 s during a fault at 630 ms. The master then refused consecutive windows of that fault, at 630, 720 and so on to 1,440 ms, which no clock ever showed. The checker read the last as true time, 4 ms before another fault | A master's window that its own clock and those of all the zone's substations skipped began at the step |
| 52000179 | P4: a deadline counted from 1 s too late | The master's clock showed 545 ms twice. The checker rejected the first reading, because a repeated command carried records that were newer than it | The window's first evidence bounds the reading |

The first guess for 52000157 was a real conflict, since the refused window lay exactly one step before the fault's checkpoint. Listing the master's refusals showed the chain of 90 ms, and the coincidence.
