# shellcheck shell=bash disable=SC2034
# A large model's bytes, on 36 stages in three zones. With LAYOUT=spread a stage machine sends 1 to 3 Gbit/s.
# Machines: 3 of 2 cores, 1 of 4, then 1 + 9 of 8. A stage machine needs 32 GiB.
: "${SHRINK:=1}" # divides all sizes, to rehearse on one host
gateway_machines=1 gateways_per_machine=2 load_machines=1 stage_machines=9 spare_machines=0 stages_per_machine=4 zone_size=3
stages=4 model_work=${WORK:-0} state_bytes=$((8192 / SHRINK)) activation_bytes=$((16384 / SHRINK)) step_delay_ms=0 call_cost_ms=50
stage_memory=$((5120 / SHRINK))MiB
streams=108 ramp=15 duration=175 check_every=20 profile_at=42
traffic='"prompt_tokens": {"median": 3000, "sigma": 0.7, "max": 16000}, "output_tokens": {"median": 50, "sigma": 0.6, "max": 300}, "gateway_zipf": 0.8, "cancel_share": 0.05'
# These last for the whole run, with 500 MB of state at each stage. So every loss has large copies to make again.
other_traffic='{"streams": 6, "ramp_s": 24, "prompt_tokens": {"median": 60000, "sigma": 0, "max": 60000}, "output_tokens": {"median": 1000, "sigma": 0, "max": 1000}}'
more_streams='150 108'
events='
40 calm none 0 0 0
55 kill stage 1 1 10
75 power stage 4 1 10
95 freeze stage 7 1 3
107 power zone 1 1 15
138 drain stage 2 1 0
150 calm none 0 0 0'
