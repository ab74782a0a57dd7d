# Prometheus alert rules for baton. docs/operations.md says what each means and what to do.
# They expect gateways under job="baton-gateway" and stages under job="baton-stage", scraped every 15 s.
groups:
  - name: baton-promises
    rules:
      - alert: BatonSlowTokens
        # Prometheus 3 spells the bound 5.0, and earlier versions 5.
        expr: |
          increase(baton_gateway_token_wait_seconds_count[5m])
            - ignoring (le) increase(baton_gateway_token_wait_seconds_bucket{le=~"5|5\\.0"}[5m]) > 0.5
          or baton_gateway_longest_wait_seconds > 5
        labels: {severity: page}
        annotations:
          summary: "Streams at {{ $labels.instance }} waited over 5 s for a token."

      - alert: BatonGenerationsFailing
        expr: increase(baton_gateway_ended_total{outcome="failed"}[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Requests that {{ $labels.instance }} had accepted have failed."

      - alert: BatonStageMissing
        expr: sum without (state) (baton_gateway_holders{state=~"serving|slow"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no process for stage {{ $labels.stage }}, and refuses requests."

      - alert: BatonRebuildDiverged
        expr: increase(baton_stage_diverged_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} computed another result than its peer had."

      - alert: BatonLeaseLapsed
        expr: baton_lease_left_seconds == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot renew its lease, and does no work."

      - alert: BatonGatewayDown
        expr: up{job="baton-gateway"} == 0 or absent(up{job="baton-gateway"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A gateway does not answer Prometheus. {{ $labels.instance }}"

      - alert: BatonRefusingRequests
        expr: |
          sum(rate(baton_gateway_refused_total[5m]))
            / (sum(rate(baton_gateway_refused_total[5m])) + sum(rate(baton_gateway_accepted_total[5m]))) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused."

  - name: baton-margins
    rules:
      - alert: BatonNoPeer
        expr: min by (stage) (sum without (state) (baton_gateway_holders{state=~"serving|slow"})) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Stage {{ $labels.stage }} has one process, so it cannot fail over."

      - alert: BatonExposedGenerations
        expr: baton_gateway_exposed_generations > 0.1 * baton_gateway_generations
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} generations at {{ $labels.instance }} lack a standby copy that they need."

      - alert: BatonFailoversRepeating
        expr: increase(baton_gateway_evictions_total[10m]) > 20
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps taking work back from stages."

      - alert: BatonFencingOften
        expr: sum(rate(baton_fenced_positions_total[2m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Late replies from replaced stages have been thrown away for half an hour."

      - alert: BatonStageBusy
        expr: avg by (stage) (rate(baton_stage_busy_seconds_total[1m])) > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Stage {{ $labels.stage }} is busy {{ $value | humanizePercentage }} of the time."

      - alert: BatonStageBacklog
        expr: baton_stage_backlog_seconds > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizeDuration }} of prompts and rebuilds waiting."

      - alert: BatonStageMemoryFull
        expr: baton_stage_reserved_bytes > 0.9 * baton_stage_memory_limit_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has little room left for a failed peer's generations."

      - alert: BatonHistoryIncomplete
        expr: increase(baton_history_dropped_records_total[15m]) > 0 or increase(baton_history_evicted_files_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps less than a full day of request history."
