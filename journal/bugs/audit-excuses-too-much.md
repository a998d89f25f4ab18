# The independent check excused more than its exemptions' causes explain

**Found by** a reviewer (a model) that read `tools/audit` of release 0.7.0. `tools.audit_exemptions` plants a violation just outside each cause, and shows that the cause itself is still excused.

| Not reported | Cause | The exemption now |
|---|---|---|
| A `late` row names a substation that sent every signal in time | `find_row_errors()` trusted the row's own reason `interrupted` or `trip_output_failed` | Only a substation whose own log has such a verdict for that window, and no execution |
| `--area` omits a zone's rows from long before its move | `is_filter_defined()` skipped each zone that ever moves | Only rows from the time of the rollout |
| A lasting `network_b_failed` | Ignored for all nodes once any path may exceed 7.5 ms | Only at a node that had it from the run's start, since the routes are fixed. The record lacks the second network's delays, so a false alarm from the start is found only in runs with short paths |
| A lasting `config_mismatch` | One rejected command excused it everywhere for the rest of the run | Only at that substation, for 60 s |
| Whatever a substation's restart breaks under a trip delay | The profile `backup` killed only masters | It kills any node. Only a restart during a `dc_loss` is not drawn |

An alarm was also judged by its first node alone. Each node now counts.
