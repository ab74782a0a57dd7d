# Prometheus alert rules for baton, for the jobs in prometheus.yml. A crash that is survived fires none.
# With the severity "page" users are affected, and with "ticket" the next failure may affect them.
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
          action: >-
            See on the live page what failed then. If it was one machine, look for exposed generations or busy stages before it. If nothing moved, look for a lapsed lease.

      - alert: BatonGenerationsFailing
        expr: increase(baton_gateway_ended_total{outcome="failed"}[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Requests that {{ $labels.instance }} had accepted have failed."
          action: >-
            "baton trace" gives the cause for an id. Usually a stage was missing, or a lease had lapsed, for 30 s.

      - alert: BatonStageMissing
        expr: sum without (state) (baton_gateway_holders{state=~"serving|slow"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no process for stage {{ $labels.stage }}, and refuses requests."
          action: >-
            Start one. If "baton status" shows some, it also says why the gateway cannot use them.

      - alert: BatonRebuildDiverged
        expr: increase(baton_stage_diverged_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} computed another result than its peer had."
          action: >-
            Either may be wrong, and clients may have had wrong tokens from the peer. Both are checked at once, and BatonMachineMiscomputes
            names one that fails. If none does, look for a model that is not exact, or a fault that comes and goes.

      - alert: BatonMachineMiscomputes
        expr: max by (holder, host) (baton_gateway_miscomputing_holder) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.holder }} on {{ $labels.host }} computes other results than its peers or than before, and gets no work."
          action: >-
            If it has served, answers that completed before it was found may be wrong. Drain it, and look for other weights, another driver, or bad
            memory. If only two machines disagree, either may be the bad one: start the stage on a third.

      - alert: BatonLeaseLapsed
        expr: baton_lease_left_seconds == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot renew its lease, and does no work."
          action: >-
            Its log has the cause. If it is every process, the directory and most gateways are down: restore the directory, since streams fail after 29 s. If it is one, check its path to the directory.

      - alert: BatonServingWithoutDirectory
        expr: min(baton_no_directory_left_seconds > 0)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Processes are serving without the directory, and may for {{ $value | humanizeDuration }} more."
          action: >-
            Restore the directory, or the path to it. Until then, stop no gateway, since they extend the leases. baton_no_directory_seconds shows which processes it concerns.

      - alert: BatonDirectoryDown
        # With your own etcd there is no such job, and BatonServingWithoutDirectory reports an outage.
        expr: count(up{job="baton-directory"}) unless sum(baton_directory_serving) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No directory member serves."
          action: '"baton status" says what is wrong at each member. Most of them must be up.'

      - alert: BatonGatewayDown
        expr: up{job="baton-gateway"} == 0 or absent(up{job="baton-gateway"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A gateway does not answer Prometheus. {{ $labels.instance }}"
          action: >-
            Restart it, or check Prometheus's token. Its clients must resume or retry.

      - alert: BatonRefusingRequests
        expr: |
          sum(rate(baton_gateway_refused_total[5m]))
            / (sum(rate(baton_gateway_refused_total[5m])) + sum(rate(baton_gateway_accepted_total[5m]))) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused."
          action: >-
            The error that clients get names the limit. Add replicas or gateways, or raise --memory.

  - name: baton-margins
    rules:
      - alert: BatonNoPeer
        expr: min by (stage) (sum without (state) (baton_gateway_holders{state=~"serving|slow"})) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Stage {{ $labels.stage }} has one process, so it cannot fail over."
          action: >-
            Start another, on another machine.

      - alert: BatonExposedGenerations
        expr: baton_gateway_exposed_generations > 0.1 * baton_gateway_generations
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} generations at {{ $labels.instance }} lack a standby copy that they need."
          action: >-
            A crash may now cost more than 5 s. Give the peers memory or bandwidth, or add replicas.

      - alert: BatonFailoversRepeating
        expr: increase(baton_gateway_evictions_total[10m]) > 20
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps taking work back from stages."
          action: >-
            The gateway's log names them and says why. For pauses that you cannot cure, raise --permit.

      - alert: BatonFencingOften
        expr: sum(rate(baton_fenced_positions_total[2m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Late replies from replaced stages have been thrown away for half an hour."
          action: >-
            Tokens stay right. Look for a machine that swaps or pauses, or a link with long delays.

      - alert: BatonTooFewReplicas
        # Each version of a model is judged by itself. A gateway counts only the stages of its cell.
        expr: |
          sum by (model, model_version, stage) (baton_gateway_holders_needed
            * on (instance) group_left (model, model_version) baton_model_info)
          > 0.9 * sum without (cell) (max by (model, model_version, stage, cell) (baton_gateway_holders{state="serving"}
            * on (instance) group_left (model, model_version) baton_model_info))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: 'Demand needs {{ $value | printf "%.1f" }} processes for stage {{ $labels.stage }}, which is about all that there are. {{ $labels.model }}'
          action: Add processes for that stage.

      - alert: BatonStageUnusable
        expr: sum by (stage, state) (baton_gateway_holders{state=~"unreachable|broken"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A process for stage {{ $labels.stage }} is {{ $labels.state }}."
          action: '"baton status" names it and gives the cause.'

      - alert: BatonDirectoryMemberDown
        expr: up{job="baton-directory"} == 0 or baton_directory_serving == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The directory member at {{ $labels.instance }} does not serve."
          action: '"baton status" and its log give the cause. Start it again, or replace it as docs/guides/repair-directory.md says.'

      - alert: BatonDirectoryDiskLow
        expr: baton_directory_disk_free_bytes < 256 * 1024 * 1024
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The directory member at {{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left."
          action: Free some room. The member stops serving below 10 MiB, and comes back by itself.

      - alert: BatonDirectoryDiskSlow
        expr: avg_over_time(baton_directory_flush_seconds[5m]) > 0.08
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A flush takes {{ $value | humanizeDuration }} at the directory member {{ $labels.instance }}."
          action: Renewals wait for flushes. Give the member a faster disk, or one of its own.

      - alert: BatonStageBacklog
        expr: baton_stage_backlog_seconds > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizeDuration }} of prompts and rebuilds waiting."
          action: >-
            Add replicas, or drain this process if it alone is slow.

      - alert: BatonStageMemoryFull
        expr: baton_stage_reserved_bytes > 0.9 * baton_stage_memory_limit_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has little room left for a failed peer's generations."
          action: >-
            Raise --memory, or add replicas.

      - alert: BatonHistoryIncomplete
        expr: increase(baton_history_dropped_records_total[15m]) > 0 or increase(baton_history_evicted_files_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps less than a full day of request history."
          action: >-
            Raise --history-size, or fix the disk.

      - alert: BatonUsageUnsaved
        expr: baton_usage_unsaved_seconds > 30 or increase(baton_usage_dropped_lines_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write its usage records, or has dropped some."
          action: >-
            Free or fix the disk of --usage, and do not restart the gateway before that. About 300,000 records can wait in its memory.
