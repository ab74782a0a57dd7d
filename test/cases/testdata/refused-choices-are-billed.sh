#!/usr/bin/env bash
# A gateway has room for 8 generations, and gets 20 requests for 16 choices, one after another. Each is refused.
# Right: the bill has no token. CONTROL=1 leaves no room for any choice.
. "$(dirname "$0")/lib.sh"
begin
export BATON_STAGES=1 BATON_WORK=1 BATON_STEP_DELAY=0ms
directory
stage stage --stage 0
gateway gateway --max-generations 8 --usage usage
ready 1
ask billed billed 1 # so that there are records to look in
await 10 ended billed || broken "a plain request did not end"
if [ -n "${CONTROL:-}" ]; then
  for name in long{1..8}; do ask "$name" "$name" 100000; done
  await 10 passed 1 long{1..8} || broken "the long streams did not start"
fi

for name in several{1..20}; do
  post "$name" /v1/completions "{\"model\": \"fake\", \"prompt\": \"$name\", \"max_tokens\": 1000, \"n\": 16, $STREAM}" -H "X-Request-Id: $name"
  await 10 ended "$name" && [ "$(outcome "$name")" = overloaded ] || broken "a request is $(outcome "$name")"
done
sleep 2
billed=$(jq -s '[.[] | select(.request_id // "" | startswith("several")) | .output_tokens + (.computed_tokens // 0)] | add // 0' usage/*.jsonl) || broken "no usage records"
[ "$billed" = 0 ] && right "20 refused requests cost nothing"
fault "20 refused requests were billed for $billed tokens"
