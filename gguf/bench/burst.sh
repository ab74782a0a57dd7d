#!/usr/bin/env bash
# burst.sh URL MODEL PROMPT_TOKENS has guidellm's 16 clients ask a server for 30 s, and prints how they fared.
# It needs guidellm 0.8 and jq. TOKENIZER names the model on the Hugging Face Hub, or its folder.
set -euo pipefail
out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
guidellm run --backend "kind=openai_http,target=$1,model=$2" --profile kind=concurrent,streams=16 --constraint kind=max_duration,seconds=30 \
  --tokenizer "kind=hf_auto,model=${TOKENIZER:-HuggingFaceTB/SmolLM2-135M-Instruct}" --data "kind=synthetic_text,prompt_tokens=$3,output_tokens=64" \
  --output "kind=json,path=$out/report.json" --disable-console >"$out/log" 2>&1 || { tail "$out/log"; exit 1; }
jq -r '.benchmarks[0].metrics | "\(.request_totals.successful) answers, \(.request_totals.errored) errors, first tokens within \(.time_to_first_token_ms.successful.max | round) ms"' "$out/report.json"
