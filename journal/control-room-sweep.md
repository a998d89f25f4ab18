# The control room's outputs under random failures

**Problem.** [The audit](load-check-of-0.7.0.md) judged only `tripped`, `this_master_is_holder` and `zone_protected` under a block, and none of them near a failure. It took an invalid point for off, and read no metric.

`tools/audit/points.py` and `metrics.py` now compare these with the trip signals, the claims of authority and the orders, also during failures:

| Output | Rule |
|---|---|
| Pulses | Each row has its pulse at both masters, once, or a later `events_lost`. `tripped` needs signals, `trip_inhibited` an order, and a refusal of a tripped fault its correction |
| Holder and `area_unprotected` | A valid value agrees with the captured claims |
| `zone_blocked`, `zone_in_shadow_mode`, `zone_protected`, `zone_locked_out` | A valid value agrees with the confirmed orders, the status, the next fault and the signals |
| Metrics | The count of timely trips lies between the undisturbed and the signaled ones. The holder's count of unprotected zones agrees with the orders and the status |
| Text log | A trip's line appears once |

Two runs on the programs from before [the fixes](bugs/points-are-wrong-with-good-quality.md) raised 18 flags, among them three of those bugs.
