#!/usr/bin/env bash
# Under load, a stage loses its link to one gateway of two for up to 3 s, again and again. Its other links stay up.
# Right: no step runs twice. CONTROL=1 cuts nothing.
out=$(mktemp -d) && trap 'rm -rf "$out"' EXIT
timeout 400 test/recordcheck/run.sh . "$out" -faults "$([ -n "${CONTROL:-}" ] && echo none || echo nogw-stage)" \
  -gap 300ms -settle 1s -longest 3s -time 35s -clients 30 -stages 2 -seed 6 >"$out/report" 2>&1
[ $? -le 1 ] && tail -n 1 "$out/report" | grep -qE '^(right|fault):' || { echo "set-up failed"; exit 2; }
grep '^!! B5' "$out/report" && { echo "fault: steps ran twice"; exit 1; }
echo "right: no step ran twice"
