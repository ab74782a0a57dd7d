#!/usr/bin/env bash
# Tries docs/guides/kubernetes.md on real pods. "make test-pods" runs it under kubelets.sh.
# With OLD set to a release that had plain manifests, it starts from those, and moves to the chart under load.
set -euo pipefail
cd "$(dirname "$0")/../.."
baton=$IMAGES/baton/baton
services=(baton baton-proxy)

make_secret() {
	"$baton" keygen "$WORK/key" >/dev/null
	openssl rand -hex 24 >"$WORK/api-keys"
	kubectl create secret generic baton --from-file="$WORK"/{key,api-keys}
	api_key=$(<"$WORK/api-keys")
}

# The pods ask for little, so that they fit any machine, and write their audit records to one folder.
make_values() {
	install -d -m 777 "$WORK/logs/audit"
	cat >"$WORK/values.yaml" <<-END
		image: baton:1
		models: {fake: {stages: 4}}
		directory: {resources: &little {requests: {cpu: 10m, memory: 64Mi, ephemeral-storage: 64Mi}}}
		proxy: {enabled: true, resources: *little}
		gateway: &audited
		  resources: *little
		  flags: {audit: /audit}
		  volumes: [{name: audit, hostPath: {path: $WORK/logs/audit}}]
		  volumeMounts: [{name: audit, mountPath: /audit}]
		stage: *audited
	END
}

apply() { helm upgrade --install baton deploy/kubernetes -f "$WORK/values.yaml" --wait --timeout 6m "$@" >/dev/null; }
change() { helm upgrade baton deploy/kubernetes --reuse-values --wait --timeout 6m "$@" >/dev/null; }
status() { kubectl exec deployment/baton-fake-gateway -- /baton status "$@"; }
url_of() { kubectl get service "$1" -o 'jsonpath=http://{.spec.clusterIP}:8080'; }
pods() { kubectl get pods --no-headers "$@"; }
ready_pods() { pods | awk '$2 == "1/1" && $3 == "Running" { print $1 }'; }
settled() { [[ $(pods | wc -l) == $(ready_pods | wc -l) ]]; }

# await COMMAND... tries for two minutes.
await() {
	local deadline=$((SECONDS + 120))
	until "$@"; do
		((SECONDS < deadline)) || { echo "never came true: $*" && return 1; }
		sleep 1
	done
}

# expect WHAT GOT WANTED
expect() { [[ $2 == "$3" ]] || { echo "$1: got $2, want $3" && return 1; }; }

# answer URL MODEL sends one streamed request, never retries, and prints its text and ending, or its error, on one line.
answer() {
	curl -sSN --max-time 60 "$1/v1/completions" -H "Authorization: Bearer $api_key" \
		-d "{\"model\": \"$2\", \"prompt\": \"Hello\", \"max_tokens\": 60, \"temperature\": 0, \"stream\": true}" 2>&1 |
		jq -nR '[inputs | select(startswith(":") | not) | (.[6:] | fromjson? | .choices[0].text) // .] | add'
}

answers_right() { [[ $(answer "$(url_of "$1")" "$2") == "$(<"$WORK/right-$2")" ]]; }

# learn_answer MODEL STAGES asks a cluster outside Kubernetes.
learn_answer() {
	"$baton" up --model "$1" --stages "$2" --dir "$WORK/up-$1" &>"$WORK/logs/up-$1.log" &
	await curl -sf -o /dev/null http://127.0.0.1:8080/ready
	answer http://127.0.0.1:8080 "$1" >"$WORK/right-$1"
	grep -qF '[DONE]"' "$WORK/right-$1"
	kill -TERM $!
	wait $!
}

# under_load COMMAND... runs it beside clients that neither retry nor resume, and beside "baton bench".
under_load() {
	local service url bench clients=() began=$SECONDS log=$WORK/logs/$1 wrong
	"$baton" bench "$(url_of baton)" --api-key "$api_key" --scripted --streams 32 --duration 1h --seed $RANDOM --json >"$log.json" 2>"$log.log" &
	bench=$!
	: >"$log.answers"
	touch "$WORK/asking"
	for service in "${services[@]}"; do
		url=$(url_of "$service")
		for _ in {1..8}; do
			while [[ -e $WORK/asking ]]; do answer "$url" fake >>"$log.answers" || sleep 0.1; done &
			clients+=($!)
		done
	done
	await test -s "$log.answers"
	"$@"
	await settled
	rm "$WORK/asking"
	wait "${clients[@]}"
	kill -TERM $bench
	wait $bench || { cat "$log.log" && return 1; }
	wrong=$(grep -cvxFf "$WORK/right-fake" "$log.answers" || true)
	echo "== $*: $((SECONDS - began)) s; $(wc -l <"$log.answers") plain requests, $wrong failed;" \
		"bench $(jq -c '{completed, refused, failed, wrong, resumes, longest_wait_ms: .extra_wait_ms.max}' "$log.json")"
	expect "failed requests" "$wrong" 0
	expect "refused requests and unchecked tokens" "$(jq -c '[.refused, .tokens - .checked_tokens]' "$log.json")" '[0,0]'
}

install_old_manifests() {
	local file
	for file in config directory gateways stages; do
		git show "$OLD:deploy/kubernetes/$file.yaml" | sed 's/image: baton/image: old:1/; s/requests: {cpu.*/requests: {cpu: 10m, memory: 64Mi}/' | kubectl apply -f -
	done
	kubectl wait --for=condition=Available --timeout 2m deployment --all
	await answers_right baton fake
}

move_to_the_chart() {
	apply --take-ownership --force-conflicts
	kubectl delete deployment,pdb baton-gateway --cascade=foreground
	kubectl delete deployment/baton-stage-{0..3} pdb/baton-stage configmap/baton
}

check_zones() {
	expect "pairs of a stage and a zone" "$(status --json | jq '[.endpoints[] | [.stage, .zone]] | unique | length')" 12
}

roll() {
	change --set image=baton:2
	await settled
	expect images "$(kubectl get pods -o json | jq -c '[.items[].spec.containers[].image] | unique')" '["baton:2"]'
	check_zones
}

drain_a_node() {
	kubectl drain node2 --ignore-daemonsets --delete-emptydir-data --timeout 5m >/dev/null
	expect "pods on the node" "$(pods --field-selector spec.nodeName=node2 --ignore-not-found)" ""
	kubectl wait --for=condition=Available --timeout 2m deployment --all >/dev/null
	kubectl uncordon node2 # the third member has nowhere else to go
}

# bad_rollout SETTING [THE POD THAT IT MAY COST]
bad_rollout() {
	local before
	before=$(ready_pods | grep -vx "${2:-}")
	if change --set "$1" --timeout 45s 2>/dev/null; then echo "the rollout went through" && return 1; fi
	if settled; then echo "the rollout never began" && return 1; fi
	expect "ready pods" "$(ready_pods)" "$before"
	helm rollback baton --wait --timeout 3m >/dev/null
}

add_a_model() {
	change --set models.tiny.stages=3,models.tiny.flags.model=tiny,models.tiny.stage.replicas=2,models.tiny.gateway.replicas=1,service.model=fake
	await answers_right baton-proxy tiny
}

turn_on_autoscaling() {
	local before
	before=$(ready_pods)
	change --set autoscaling.enabled=true,autoscaling.minReplicas=2
	expect "ready pods" "$(ready_pods)" "$before"
}

trap '(($? == 0)) || pods -o wide' EXIT
make_secret
make_values
learn_answer fake 4
learn_answer tiny 3
if [[ ${OLD:-} ]]; then
	install_old_manifests
	services=(baton)
	under_load move_to_the_chart
	services+=(baton-proxy)
else
	apply
fi
await answers_right baton-proxy fake
status
check_zones
under_load drain_a_node
under_load roll # which must also spread the pods over the zones again
under_load bad_rollout stage.flags.work=700
under_load bad_rollout gateway.flags.tls=true
under_load bad_rollout image=empty:1 baton-directory-2
under_load add_a_model
under_load turn_on_autoscaling
expect restarts "$(kubectl get pods -o json | jq '[.items[].status.containerStatuses[].restartCount] | add')" 0
helm uninstall baton --cascade foreground --wait --timeout 2m
"$baton" audit "$WORK/logs/audit"
echo "the chart works as written"
