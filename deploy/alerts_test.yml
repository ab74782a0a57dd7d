# For `promtool test rules`.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: one crash that is survived alerts nobody
    interval: 15s
    input_series:
      - {series: 'up{job="baton-gateway"}', values: 1x200}
      - {series: baton_lease_left_seconds, values: 1.8x200}
      - {series: baton_no_directory_left_seconds, values: 0x200}
      - {series: baton_gateway_token_wait_seconds_count, values: 0+1000x200}
      - {series: 'baton_gateway_token_wait_seconds_bucket{le="5"}', values: 0+1000x200}
      - {series: 'baton_gateway_token_wait_seconds_bucket{le="2.5"}', values: 0+900x200}
      - {series: 'baton_gateway_holders{stage="0",state="serving"}', values: 2x150 1 1 2x50}
      - {series: baton_gateway_evictions_total, values: 0x150 1x50}
      - {series: baton_fenced_positions_total, values: 0x150 40x50}
      - {series: baton_gateway_generations, values: 100x200}
      - {series: baton_gateway_exposed_generations, values: 0x150 60 60 0x50}
      - {series: baton_gateway_accepted_total, values: 0+10x200}
      - {series: 'baton_gateway_refused_total{reason="overloaded"}', values: 0x200}
      - {series: 'baton_model_info{model="m"}', values: 1x200}
      - {series: 'baton_gateway_holders_needed{stage="0"}', values: 0.9x200}
      - {series: 'up{job="baton-directory",instance="a"}', values: 1x150 0 0 1x50}
      - {series: 'up{job="baton-directory",instance="b"}', values: 1x200}
      - {series: 'baton_directory_serving{instance="a"}', values: 1x150 stale _ 0 1x50}
      - {series: 'baton_directory_serving{instance="b"}', values: 1x200}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 50m, exp_samples: []}

  - name: every rule can fire
    interval: 15s
    input_series:
      - {series: 'up{job="baton-gateway"}', values: 0x200}
      - {series: baton_lease_left_seconds, values: 0x200}
      - {series: baton_no_directory_left_seconds, values: 21600-15x200}
      - {series: baton_gateway_token_wait_seconds_count, values: 0+1000x200}
      - {series: 'baton_gateway_token_wait_seconds_bucket{le="5.0"}', values: 0+999x200}
      - {series: 'baton_gateway_ended_total{outcome="failed"}', values: 0+1x200}
      - {series: 'baton_gateway_holders{stage="0",state="serving"}', values: 0x200}
      - {series: 'baton_gateway_holders{stage="0",state="suspect"}', values: 2x200}
      - {series: 'baton_gateway_holders{stage="1",state="serving"}', values: 1x200}
      - {series: baton_gateway_evictions_total, values: 0+1x200}
      - {series: baton_fenced_positions_total, values: 0+1x200}
      - {series: baton_gateway_generations, values: 100x200}
      - {series: baton_gateway_exposed_generations, values: 60x200}
      - {series: baton_gateway_accepted_total, values: 0+10x200}
      - {series: 'baton_gateway_refused_total{reason="overloaded"}', values: 0+1x200}
      - {series: baton_history_evicted_files_total, values: 0+1x200}
      - {series: baton_usage_unsaved_seconds, values: 0+15x200}
      - {series: 'baton_gateway_holders{stage="1",state="broken"}', values: 1x200}
      - {series: 'baton_model_info{model="m"}', values: 1x200}
      - {series: 'baton_gateway_holders_needed{stage="0"}', values: 3x200}
      - {series: 'up{job="baton-directory"}', values: 1x200}
      - {series: baton_directory_serving, values: 0x200}
      - {series: baton_directory_disk_free_bytes, values: 1000x200}
      - {series: baton_directory_flush_seconds, values: 0.2x200}
      - {series: 'baton_gateway_miscomputing_holder{holder="m/r2/s0",host="c"}', values: 1x200}
      - {series: baton_stage_diverged_total, values: 0+1x200}
      - {series: baton_stage_backlog_seconds, values: 20x200}
      - {series: baton_stage_reserved_bytes, values: 95x200}
      - {series: baton_stage_memory_limit_bytes, values: 100x200}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 50m
        exp_samples: [{labels: "{}", value: 23}]

  - name: the directory is down when no member even answers
    interval: 15s
    input_series:
      - {series: 'up{job="baton-directory"}', values: 0x20}
    promql_expr_test:
      - expr: count(ALERTS{alertname="BatonDirectoryDown",alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: "{}", value: 1}]

  - name: one model's spare replicas do not cover another's demand
    interval: 15s
    input_series:
      - {series: 'baton_model_info{instance="a",model="large"}', values: 1x60}
      - {series: 'baton_model_info{instance="b",model="small"}', values: 1x60}
      - {series: 'baton_gateway_holders_needed{instance="a",stage="0"}', values: 3x60}
      - {series: 'baton_gateway_holders_needed{instance="b",stage="0"}', values: 2x60}
      - {series: 'baton_gateway_holders{instance="a",stage="0",state="serving"}', values: 10x60}
      - {series: 'baton_gateway_holders{instance="b",stage="0",state="serving"}', values: 2x60}
    promql_expr_test:
      - expr: count by (model) (ALERTS{alertname="BatonTooFewReplicas",alertstate="firing"})
        eval_time: 14m
        exp_samples: [{labels: '{model="small"}', value: 1}]

  - name: each version of a model is judged by itself
    interval: 15s
    input_series:
      - {series: 'baton_model_info{instance="old",model="m",model_version="old"}', values: 1x60}
      - {series: 'baton_gateway_holders_needed{instance="old",stage="0"}', values: 1.1x60}
      - {series: 'baton_gateway_holders{instance="old",stage="0",state="serving"}', values: 2x60}
      - {series: 'baton_model_info{instance="new",model="m",model_version="new"}', values: 1x60}
      - {series: 'baton_gateway_holders_needed{instance="new",stage="0"}', values: 1.1x60}
      - {series: 'baton_gateway_holders{instance="new",stage="0",state="serving"}', values: 2x60}
      - {series: 'baton_model_info{instance="full",model="m",model_version="full"}', values: 1x60}
      - {series: 'baton_gateway_holders_needed{instance="full",stage="0"}', values: 2x60}
      - {series: 'baton_gateway_holders{instance="full",stage="0",state="serving"}', values: 2x60}
    promql_expr_test:
      - expr: count by (model_version) (ALERTS{alertname="BatonTooFewReplicas",alertstate="firing"})
        eval_time: 14m
        exp_samples: [{labels: '{model_version="full"}', value: 1}]

  - name: each stage is judged by its own need
    interval: 15s
    input_series:
      - {series: 'baton_model_info{instance="a",model="m"}', values: 1x60}
      - {series: 'baton_gateway_holders_needed{instance="a",stage="0"}', values: 1.5x60}
      - {series: 'baton_gateway_holders{instance="a",stage="0",state="serving"}', values: 2x60}
      - {series: 'baton_gateway_holders_needed{instance="a",stage="1"}', values: 8x60}
      - {series: 'baton_gateway_holders{instance="a",stage="1",state="serving"}', values: 8x60}
    promql_expr_test:
      - expr: count by (stage) (ALERTS{alertname="BatonTooFewReplicas",alertstate="firing"})
        eval_time: 14m
        exp_samples: [{labels: '{stage="1"}', value: 1}]

  - name: the replicas of all cells count
    interval: 15s
    input_series:
      - {series: 'baton_model_info{instance="a",model="m"}', values: 1x60}
      - {series: 'baton_model_info{instance="b",model="m"}', values: 1x60}
      - {series: 'baton_gateway_holders_needed{instance="a",stage="0"}', values: 30x60}
      - {series: 'baton_gateway_holders_needed{instance="b",stage="0"}', values: 30x60}
      - {series: 'baton_gateway_holders{instance="a",cell="1",stage="0",state="serving"}', values: 40x60}
      - {series: 'baton_gateway_holders{instance="b",cell="2",stage="0",state="serving"}', values: 40x60}
    alert_rule_test:
      - {eval_time: 14m, alertname: BatonTooFewReplicas, exp_alerts: []}
