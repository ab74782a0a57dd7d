#!/usr/bin/env bash
# Two versions have 50% each. 60 conversations of plain prompts take a turn, the proxy restarts, and they take the next.
# Right: with steady shares, none changes version. With CONTROL=1 the proxy does not restart.
. "$(dirname "$0")/lib.sh"
begin
export BATON_STAGES=1 XDG_CACHE_HOME=$PWD/cache
directory
stage old --stage 0 --work 1 && gateway gateway-old --work 1 && ready 1 && OLD=$HTTP
stage new --stage 0 --work 2 && gateway gateway-new --work 2 && ready 2 && NEW=$HTTP
timeout 10 "$BATON" share "$(status --json | jq -r '.gateways[1].model')=50%" >share.log || broken "share failed"
address HTTP
front() { start proxy "$BATON" proxy --http "$HTTP" "http://$OLD" "http://$NEW"; await 10 answers /ready && sleep 2; }
turn() { for i in $(seq 60); do curl -qsm 5 "http://$HTTP/v1/completions" -H 'Content-Type: application/json' \
  -d "{\"model\": \"fake\", \"user\": \"u$i\", \"prompt\": \"User: hello $i.$1\", \"max_tokens\": 1}" | jq -r .system_fingerprint; done; }
front; turn "" >first
[ -n "${CONTROL:-}" ] || { signal TERM proxy; await 10 exited "${PID[proxy]}"; front; }
turn " Bot: hi. User: more" >second
! grep -q null first second && [ "$(cat first second | wc -l)" = 120 ] || broken "a request failed"
moved=$(paste first second | awk '$1 "" != $2 ""' | wc -l)
[ "$moved" = 0 ] || fault "$moved of 60 conversations changed version"
right "no conversation changed version"
