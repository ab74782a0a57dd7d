# shellcheck shell=bash disable=SC2034
# The target's events, on a fleet that rehearse.sh can run on 32 cores: 384 stages in two cells, and 3,000 streams.
gateway_machines=18 gateways_per_machine=1 load_machines=2 stage_machines=24 spare_machines=0 stages_per_machine=16 zone_size=8
stages=4 model_work=${WORK:-10} state_bytes=256 activation_bytes=64 step_delay_ms=50 stage_memory=128MiB
streams=3000 ramp=10 duration=110 check_every=10 profile_at=12
traffic='"prompt_tokens": {"median": 800, "sigma": 0.85, "max": 16000}, "output_tokens": {"median": 100, "sigma": 0.8, "max": 2000}, "gateway_zipf": 0.3, "cancel_share": 0.05, "slow_reader_share": 0.01'
events='
14 calm none 0 0 0
24 power zone 1 1 12
54 freeze member 0 2 12
76 kill all 0 0 2'
