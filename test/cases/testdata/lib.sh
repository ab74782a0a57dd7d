# shellcheck shell=bash
# What the cases share. A case sources this, calls begin, and ends with right, fault or broken.
set -u
CASES=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
PORT=$((${CASE_PORT:-12100} - 1))
VERDICT="set-up failed: the script ended early" CODE=2 STARTED=()
declare -A PID

right() { VERDICT="right: $*" CODE=0; exit; }
fault() { VERDICT="fault: $*" CODE=1; exit; }
broken() { VERDICT="set-up failed: $*" CODE=2; exit; }

finish() {
  trap '' INT TERM HUP
  local pid
  for pid in "${STARTED[@]}"; do exited "$pid" || kill -KILL -- "-$pid" "$pid" 2>/dev/null; done
  for pid in "${STARTED[@]}"; do await 2 exited "$pid"; done
  if [ -n "${KEEP:-}" ]; then echo "logs are in $CASE_DIR"; else rm -rf "$CASE_DIR"; fi
  echo "$VERDICT"
  exit "$CODE"
}

# begin [engine [FILE.go...]] builds what the case needs, and moves to a scratch folder and, where
# the system allows it, to a network namespace with nothing but loopback.
begin() {
  local inside=${CASE_DIR:-} name
  [ -n "$inside" ] || CASE_DIR=$(mktemp -d) || exit 2
  trap finish EXIT
  trap 'broken interrupted' INT TERM HUP
  if [ -z "$inside" ]; then
    for name in curl jq python3 setsid; do command -v $name >/dev/null || broken "$name is missing"; done
    build "$@"
    unshare -rn ip link set lo up 2>/dev/null && exec env CASE_DIR="$CASE_DIR" BATON="$BATON" unshare -rn bash "$0"
  else
    ip link set lo up && OWN_NETWORK=1
  fi
  for name in $(compgen -e | grep -iE '^BATON_|_proxy$' | grep -vx BATON_NEW_CLUSTER); do unset "$name"; done
  export -n CASE_DIR
  export LC_ALL=C BATON_NEW_CLUSTER=true
  cd "$CASE_DIR" || broken "no scratch folder"
}

build() {
  local checkout=$PWD
  [ -d cmd/baton ] || broken "run this from the root of a checkout"
  if [ -z "${BATON:-}" ]; then
    BATON=$CASE_DIR/baton
    go build -o "$BATON" ./cmd/baton || broken "baton does not build"
  fi
  BATON=$(realpath -e "$(command -v "$BATON")") || broken "\$BATON is not a program"
  [ $# -gt 0 ] || return 0
  mkdir "$CASE_DIR/src" && cp "$CASES"/engine/* "${@:2}" "$CASE_DIR/src" &&
    (cd "$CASE_DIR/src" && go mod init fernhollow.example/cases/engine && export GOWORK=$PWD/go.work && go work init . "$checkout" && go build -o ../engine .) ||
    broken "the engine does not build against this checkout"
}

## Time and processes

now() { echo $((${EPOCHREALTIME/[.,]/} / 1000)); } # in milliseconds

# await SECONDS COMMAND... repeats the command until it succeeds or the time is up.
await() {
  local end=$(($(now) + $1 * 1000))
  until "${@:2}"; do
    [ "$(now)" -lt $end ] || return 1
    sleep .1
  done
}

# address VARIABLE gives the variable the next port on loopback.
address() { printf -v "$1" '127.0.0.1:%d' $((++PORT)); }

# start NAME COMMAND... runs it in a process group of its own, with its output in NAME.log.
start() {
  setsid "${@:2}" >>"$1.log" 2>&1 </dev/null &
  PID[$1]=$!
  STARTED+=($!)
  disown
}

# supervise NAME COMMAND... also restarts it 1 s after a failure, as the systemd units do.
supervise() {
  start "$1" bash -c 'while :; do
    "$@" & echo $! >"$0.pid"; wait $!; code=$?
    echo "lost: process $! exited with $code"
    [ $code != 0 ] || break
    sleep 1
  done' "$@"
}

# exited PID: it is no longer a child of this script, though another process may have its number by now.
exited() { ! grep -qsx "PPid:.$$" "/proc/$1/status"; }

# signal SIGNAL NAME
signal() { exited "${PID[$2]}" || kill "-$1" "${PID[$2]}"; }

# refused NAME PATTERN: the process has ended, with a message that matches.
refused() { exited "${PID[$1]}" && tail -n 3 "$1.log" | grep -qiE "$2"; }

# stuck_log NAME makes NAME.log a pipe that nobody reads. fill_log NAME fills it.
stuck_log() { mkfifo "$1.log" && exec {unread}<>"$1.log"; }
fill_log() { ! dd if=/dev/zero of="$1.log" bs=1 count=2000000 oflag=nonblock 2>/dev/null || broken "the pipe did not fill"; }

## Clusters. Model flags go in the environment, such as BATON_STAGES.

directory() {
  local peer
  address BATON_DIRECTORY && address peer && export BATON_DIRECTORY
  start directory "$BATON" directory --listen "$BATON_DIRECTORY" --peer-listen "$peer"
}

# stage NAME FLAG...
stage() {
  local listen
  address listen
  start "$1" "$BATON" stage --listen "$listen" "${@:2}"
}

# gateway NAME FLAG... sets HTTP, which is where requests go.
gateway() {
  local listen
  address listen && address HTTP
  start "$1" env --default-signal "$BATON" gateway --http "$HTTP" --listen "$listen" --history history "${@:2}"
}

status() { timeout 4 "$BATON" status "$@" 2>status.err; }
summary() { { status || cat status.err; } | head -n 1; }
shows() { [ "$(status --json | jq "$1" 2>/dev/null)" = true ]; } # jq -e would pass on no input
serving() { shows "[.endpoints[]? | select(.state == \"serving\")] | length == $1"; }
answers() { curl -qgsfm 1 -o /dev/null "http://$HTTP$1"; }

# ready STAGES waits for that many stage processes, and for the gateway.
ready() { await 20 serving "$1" && await 10 answers /ready || broken "the cluster did not start: $(summary)"; }

# engine_replica NUMBER FLAG... runs both stages of engine/ under supervisors, as a machine of its own.
engine_replica() {
  local listen stage
  for stage in 0 1; do
    address listen
    supervise "stage-$1-$stage" ./engine -directory "$BATON_DIRECTORY" -listen "$listen" -host "host$1" -replica "$1" -stage $stage "${@:2}"
  done
}

engine_gateway() {
  local listen
  MODEL=chain
  address listen && address HTTP
  start gateway ./engine -directory "$BATON_DIRECTORY" -listen "$listen" -http "$HTTP"
}

# proxy NAME FROM TO [SECONDS] forwards TCP, and closes a connection that is idle for that long.
proxy() {
  start "$1" python3 -uc '
import select, socket, sys, threading
front, back = ((a.split(":")[0], int(a.split(":")[1])) for a in sys.argv[1:3])
idle = float(sys.argv[3]) if sys.argv[3:] else None
def forward(a):
    with a, socket.create_connection(back) as b:
        for s in a, b: s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while readable := select.select([a, b], [], [], idle)[0]:
            for s in readable:
                if not (data := s.recv(65536)): return
                (b if s is a else a).sendall(data)
        print("closed an idle connection")
server = socket.create_server(front)
print("listening")
while True: threading.Thread(target=forward, args=server.accept()[:1]).start()' "${@:2}"
  await 10 grep -qs listening "$1.log" || broken "the proxy did not start"
}

## Requests. Each has a name, and its reply is in NAME.reply.

MODEL=fake
STREAM='"stream": true, "return_token_ids": true'

# post NAME PATH BODY [CURL FLAG...] returns at once.
post() {
  rm -f "$1.log" && : >"$1.reply"
  start "$1" curl -qgsNm 45 -o "$1.reply" -w '%{http_code} %{exitcode} %{time_total}\n' \
    -H 'Content-Type: application/json' --data-binary "$3" "${@:4}" "http://$HTTP$2"
}

# ask NAME PROMPT TOKENS [CURL FLAG...]
ask() { post "$1" /v1/completions "{\"model\": \"$MODEL\", \"prompt\": \"$2\", \"max_tokens\": $3, $STREAM}" "${@:4}"; }

# chat NAME TEXT FIELDS [CURL FLAG...]
chat() {
  post "$1" /v1/chat/completions \
    "{\"model\": \"$MODEL\", \"messages\": [{\"role\": \"user\", \"content\": \"$2\"}], $STREAM${3:+, $3}}" "${@:4}"
}

ended() { local name; for name; do [ -s "$name.log" ] || return 1; done; }
completed() { grep -q '^data: \[DONE\]' "$1.reply"; }
failed() { grep -q '"error":' "$1.reply"; }
events() { grep -c '^data: {' "$1.reply"; }
passed() { local name; for name in "${@:2}"; do [ "$(events "$name")" -gt "$1" ] || return 1; done; } # EVENTS NAME...
tokens() { sed -n 's/^data: {/{/p' "$1.reply" | jq -cs '[.[].choices[0].token_ids[]?]'; }
message() { sed 's/^data: //' "$1.reply" | grep '"error":' | jq -r .error.message; }

# outcome NAME prints completed, the error's code, cut, or unanswered.
outcome() {
  if completed "$1"; then echo completed
  elif failed "$1"; then sed 's/^data: //' "$1.reply" | grep '"error":' | jq -r .error.code
  elif ended "$1" && ! grep -q '^[0-9]* 28 ' "$1.log"; then echo cut
  else echo unanswered; fi
}

outcomes() { local name; for name; do outcome "$name"; done | sort | uniq -c | awk '{ printf "%s%s %s", (NR > 1 ? ", " : ""), $1, $2 }'; }
count_completed() { local name n=0; for name; do completed "$name" && n=$((n + 1)); done; echo $n; }

# serves: a short request, named probe, completes within 3 s.
serves() { ask probe probe 4 -m 3 && await 4 ended probe && completed probe; }

# exact TOKENS NAME...: each request to engine/, whose prompt was its name, completed with the right tokens.
exact() {
  local name
  for name in "${@:2}"; do
    completed "$name" && [ "$(tokens "$name")" = "$(./engine -answer "$name" -tokens "$1")" ] || return 1
  done
}

## Scenes that several cases play

# innocents COUNT TOKENS starts streams, and returns when all are under way.
innocents() {
  local name
  mapfile -t INNOCENTS < <(seq -f good%g "$1")
  INNOCENT_TOKENS=$2
  for name in "${INNOCENTS[@]}"; do ask "$name" "$name" "$2"; done
  await 10 passed 1 "${INNOCENTS[@]}" || broken "the streams did not start: $(outcomes "${INNOCENTS[@]}")"
  [ "$(count_completed "${INNOCENTS[@]}")" = 0 ] || broken "a stream ended too soon"
}

# lost counts the stage processes that have exited or hung.
lost() { grep -oh 'lost: process [0-9]*' stage-*.log | sort -u | wc -l; }

# judge_poison MOST BAD... ends a case in which bad requests were sent, each with a limit of 30 s, among innocents.
judge_poison() {
  local most=$1 bad=("${@:2}") name
  settled() { [ "$(lost)" -gt "$most" ] || ended "${bad[@]}" "${INNOCENTS[@]}"; }
  await 32 settled
  if [ "$(lost)" -gt "$most" ]; then
    sleep 5
    fault "$(lost) stage processes lost so far, want at most $most; bad: $(outcomes "${bad[@]}")"
  fi
  for name in "${bad[@]}"; do failed "$name" || fault "a bad request got no error in 30 s: $(outcome "$name")"; done
  [ "$(count_completed "${INNOCENTS[@]}")" = ${#INNOCENTS[@]} ] || fault "innocent requests: $(outcomes "${INNOCENTS[@]}")"
  exact "$INNOCENT_TOKENS" "${INNOCENTS[@]}" || fault "an innocent request got wrong tokens"
  await 5 serves && exact 4 probe || fault "afterwards, a new request is $(outcome probe)"
  [ "$(lost)" -le "$most" ] || fault "$(lost) stage processes lost, want at most $most"
  right "${#INNOCENTS[@]} innocent requests completed, $(lost) stage processes lost; bad: $(outcomes "${bad[@]}")"
}

# judge_resume OLD NEW PATH FIELDS ends a case with two gateways whose models differ.
judge_resume() {
  local body="\"model\": \"$MODEL\", \"max_tokens\": 20, \"resumable\": true, $STREAM, $4" cursor
  HTTP=$1 post old "$3" "{$body}"
  HTTP=$2 post new "$3" "{$body}"
  await 15 ended old new && completed old && completed new || broken "clean runs: $(outcomes old new)"
  [ "$(tokens old)" != "$(tokens new)" ] || broken "the two models give the same answer"

  # The client has seen five tokens of the old model's answer.
  body+=", \"seen_token_ids\": $(tokens old | jq -c '.[:5]')"
  cursor="Last-Event-ID: $(sed -n 's/^id: *//p' old.reply | sed -n 5p)"
  HTTP=$1 post same "$3" "{$body}" -H "$cursor"
  await 10 ended same
  [ "$(tokens same)" = "$(tokens old | jq -c '.[5:]')" ] || fault "a resume with the same model goes wrong: $(outcome same)"
  HTTP=$2 post other "$3" "{$body}" -H "$cursor"
  await 10 ended other || fault "the resume got no answer in 10 s"
  failed other && [ "$(tokens other)" = '[]' ] && right "the resume is refused: $(message other)"
  completed other && [ "$(tokens other)" = "$(tokens same)" ] && right "the resume gives the rest of the old model's answer"
  fault "the resume is $(outcome other), with $(tokens other | jq length) tokens of another model after 5 of the old"
}

# judge_proxy STREAM ends a case in which a proxy may just have closed connections to healthy stages.
judge_proxy() {
  local began seen
  began=$(now)
  sleep 1
  seen=$(events "$1")
  back() { { passed "$seen" "$1" || ended "$1"; } && serves; }
  await 9 back "$1" && right "a new request completes after $(($(now) - began)) ms"
  serves && fault "10 s after the close, the running stream has had no token and no error"
  fault "10 s after the close, a new request is $(outcome probe); status: $(summary)"
}
