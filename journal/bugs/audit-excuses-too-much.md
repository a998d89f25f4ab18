# The independent check excuses more than its exemptions' causes explain

**Found by** a reviewer (a model) that read `tools/audit` of release 0.7.0.

**Open.** `tools.audit_exemptions` (`tests/tools/audit_exemption_test.py`) has one expected failure for each row, on a scripted history.

| Not reported | Cause |
|---|---|
| A `late` row names a substation that sent every signal in time | `find_row_errors()` trusts the row's own reason `interrupted` or `trip_output_failed` |
| `--area` omits a zone's rows from long before its move | `is_filter_defined()` skips each zone that ever moves |
| A lasting `network_b_failed` | `list_symptoms()` ignores the alarm for all substations once any path may exceed 7.5 ms |
| A lasting `config_mismatch` | One rejected command excuses it for the rest of the run, not for 60 s |
| Whatever a substation's restart breaks under a trip delay | The profile `backup` kills only masters |
