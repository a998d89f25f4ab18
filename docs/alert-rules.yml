# Example Prometheus alert rules. They assume that the masters are scraped under the job name "wabp".
groups:
  - name: wabp
    rules:
      - alert: WabpNoHolder
        expr: max by (area) (wabp_holds_authority) == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "No master holds authority in area {{ $labels.area }}"}
      - alert: WabpMasterDown
        expr: up{job="wabp"} == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer, or its decision thread has stopped"}
      - alert: WabpZonesUnprotected
        expr: min by (area) (wabp_unprotected_zones) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Area {{ $labels.area }} cannot trip some zones; see wabp status"}
      - alert: WabpDecisionLate
        expr: sum by (area) (increase(wabp_outcomes_total{outcome=~"late|unconfirmed"}[5m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A master of area {{ $labels.area }} saw no timely execution; see wabp decisions"}
      - alert: WabpDecisionRefused
        expr: sum by (area) (increase(wabp_refusals_total[5m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A master of area {{ $labels.area }} refused a fault; see wabp decisions"}
      - alert: WabpLatencyNearDeadline
        expr: histogram_quantile(0.99, sum by (area, le) (rate(wabp_decision_latency_seconds_bucket[1h]))) > 0.012
        labels: {severity: warning}
        annotations: {summary: "The p99 latency of area {{ $labels.area }} exceeds 12 ms"}
      - alert: WabpDecisionsUnsaved
        expr: wabp_unsaved_decisions > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has decisions that its peer has not logged"}
      - alert: WabpLogEntriesLost
        expr: increase(wabp_log_dropped_entries_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "The log queue of {{ $labels.node }} overflowed"}
      - alert: WabpReceiveBufferOverflow
        expr: increase(wabp_kernel_dropped_datagrams_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The kernel dropped datagrams for {{ $labels.node }}; check net.core.rmem_max"}
      - alert: WabpAlarm
        expr: wabp_alarm == 1
        for: 10s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }}: {{ $labels.alarm }}; see docs/runbook.md"}
      - alert: WabpSubstationAlarm
        expr: max by (substation, alarm) (wabp_substation_alarm) == 1
        for: 10s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.substation }}: {{ $labels.alarm }}; see docs/runbook.md"}
      - alert: WabpDiskFillsWithinADay
        expr: predict_linear(wabp_disk_free_bytes[1h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.node }} will be full within a day"}
