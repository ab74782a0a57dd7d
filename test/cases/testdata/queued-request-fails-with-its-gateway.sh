#!/usr/bin/env bash
# Two gateways behind a proxy are full. Ten requests wait for room, and then one gateway freezes. Neither had accepted any of them.
# Right: each is refused with 429 within 10 s. CONTROL=1 has no queue. With HIT=KILL the gateway dies instead.
. "$(dirname "$0")/lib.sh"
begin
export BATON_STAGES=1 BATON_WORK=1 BATON_STEP_DELAY=100ms BATON_MAX_GENERATIONS=2
[ -z "${CONTROL:-}" ] || export BATON_QUEUE_TIME=0
directory
stage stage --stage 0
gateway survivor
survivor=$HTTP
gateway victim
victim=$HTTP
ready 1
address HTTP
start proxy "$BATON" proxy --http "$HTTP" "http://$survivor" "http://$victim"
await 10 answers /ready || broken "the proxy did not start"

HTTP=$survivor await 10 serves || broken "a gateway does not serve"
HTTP=$survivor ask long1 long1 1000 -m 90
HTTP=$survivor ask long2 long2 1000 -m 90
HTTP=$victim ask long3 long3 1000
HTTP=$victim ask long4 long4 1000
await 10 passed 1 long{1..4} || broken "the long streams did not start: $(outcomes long{1..4})"

for name in late{1..10}; do ask "$name" "$name" 1000; done
sleep 1
signal "${HIT:-STOP}" victim
began=$(now)
await 40 ended late{1..10}
took=$(($(now) - began))
[ "$(outcomes late{1..10})" = "10 overloaded" ] && [ $took -lt 10000 ] && right "all were refused, $took ms after the signal"
fault "$took ms after the signal: $(outcomes late{1..10})"
