#!/usr/bin/env bash
# kubelets.sh COMMAND... runs a command beside a Kubernetes cluster of three nodes, each in its own zone.
# The command finds kubectl and helm on its PATH, a scratch folder in $WORK, and can reach pods and services.
# Each folder $IMAGES/NAME becomes the images NAME:1 and NAME:2, with the entry point /baton.
# It needs root, and the tools that "make test-pods" fetches.
#
# It all runs in private namespaces, so every process, mount and link ends with this script.
# Cgroups are read-only there, so pods' limits are not enforced.
set -euo pipefail
self=$(realpath "$0")
bin=$(realpath "$(dirname "$0")/../../bin")
debian=$bin/.containerd
export PATH=$bin/.kubernetes/bin:$bin/.helm/bin:$bin/.coredns/bin:$debian/usr/bin:$PATH
control=10.15.0.100

# protect_host makes all of /sys and /proc/sys read-only, but for the settings of the private network.
protect_host() {
	local target
	mount --bind /proc/sys /proc/sys
	mount --bind /proc/sys/net /proc/sys/net
	for target in /proc/sys $(findmnt -Rlno TARGET /sys); do mount -o remount,bind,ro "$target"; done
}

# await COMMAND... tries for a minute.
await() {
	local deadline=$((SECONDS + 60))
	until "$@" &>/dev/null; do
		((SECONDS < deadline)) || { echo "never came true: $*" && return 1; }
		sleep 0.5
	done
}

launch() { "$@" &>"$WORK/logs/$1.log" </dev/null & }

# make_image FOLDER ENTRYPOINT
make_image() {
	local folder=$WORK/images/${1##*/}
	mkdir -p "$folder"
	tar -C "$1" -cf "$folder/layer.tar" .
	jq -n --arg arch "$(dpkg --print-architecture)" --argjson entry "$2" --arg layer "sha256:$(sha256sum <"$folder/layer.tar" | cut -c-64)" \
		'{architecture: $arch, os: "linux", config: {User: "65532:65532", Entrypoint: $entry}, rootfs: {type: "layers", diff_ids: [$layer]}}' >"$folder/config.json"
	jq -n --arg name "docker.io/library/${1##*/}" '[{Config: "config.json", RepoTags: [$name + ":1", $name + ":2"], Layers: ["layer.tar"]}]' >"$folder/manifest.json"
	tar -C "$folder" -cf "$folder.tar" config.json manifest.json layer.tar
}

make_network() {
	local node other
	ip link set lo up
	ip link add switch up type bridge
	ip address add $control/24 dev switch
	ip route add 10.17.0.0/24 dev switch # the services, which kube-proxy then redirects
	for node in 1 2 3; do
		ip netns add "node$node"
		ip link add "port$node" up master switch type veth peer name eth0 netns "node$node"
		ip route add "10.16.$node.0/24" via "10.15.0.$node"
		ip -n "node$node" address add "10.15.0.$node/24" dev eth0
		ip -n "node$node" link set eth0 up
		ip -n "node$node" link set lo up
		for other in 1 2 3; do
			((other == node)) || ip -n "node$node" route add "10.16.$other.0/24" via "10.15.0.$other"
		done
	done
}

start_control_plane() {
	local token
	token=$(openssl rand -hex 16)
	echo "$token,admin,admin,system:masters" >"$WORK/tokens"
	openssl genrsa -out "$WORK/accounts.key" 2048 2>/dev/null
	install -m 600 /dev/stdin "$KUBECONFIG" <<-END
		apiVersion: v1
		kind: Config
		current-context: test
		clusters: [{name: test, cluster: {server: "https://$control:6443", certificate-authority: $WORK/apiserver.crt}}]
		users: [{name: test, user: {token: "$token"}}]
		contexts: [{name: test, context: {cluster: test, user: test}}]
	END
	launch etcd --data-dir /run/etcd
	launch kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir "$WORK" --advertise-address $control --token-auth-file "$WORK/tokens" \
		--service-account-issuer test --service-account-key-file "$WORK/accounts.key" --service-account-signing-key-file "$WORK/accounts.key" \
		--service-cluster-ip-range 10.17.0.0/24 --kubelet-preferred-address-types InternalIP --feature-gates PodTopologyLabelsAdmission=true
	await kubectl get service kubernetes
	launch kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 --flex-volume-plugin-dir "$WORK/plugins"
	launch kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0
	# It caches names for as long as kubeadm's does.
	cat >"$WORK/Corefile" <<-END
		. {
			bind $control
			cache 30
			kubernetes cluster.local {
				kubeconfig $KUBECONFIG test
				ttl 30
			}
		}
	END
	launch coredns -conf "$WORK/Corefile"
}

configure_node() {
	printf '#!/bin/sh\nexec %s --rootless=true "$@"\n' "$debian/usr/sbin/runc" | install /dev/stdin runc
	cat >containerd.toml <<-END
		version = 2
		disabled_plugins = ["io.containerd.internal.v1.opt", "io.containerd.snapshotter.v1.aufs", "io.containerd.snapshotter.v1.zfs", "io.containerd.snapshotter.v1.btrfs"]
		[plugins."io.containerd.grpc.v1.cri"]
		sandbox_image = "docker.io/library/pause:1"
		disable_cgroup = true
		disable_apparmor = true
		restrict_oom_score_adj = true
		cni = {bin_dir = "$debian/usr/lib/cni", conf_dir = "$PWD/cni"}
		[plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
		runtime_type = "io.containerd.runc.v2"
		options = {BinaryName = "$PWD/runc"}
	END
	cat >cni/pods.conflist <<-END
		{"cniVersion": "1.0.0", "name": "pods", "plugins": [
			{"type": "bridge", "isDefaultGateway": true, "ipam": {"type": "host-local", "subnet": "10.16.$1.0/24"}}]}
	END
	cat >kubelet.yaml <<-END
		apiVersion: kubelet.config.k8s.io/v1beta1
		kind: KubeletConfiguration
		featureGates: {KubeletInUserNamespace: true}
		cgroupsPerQOS: false
		enforceNodeAllocatable: []
		failCgroupV1: false
		failSwapOn: false
		oomScoreAdj: 0
		makeIPTablesUtilChains: false
		clusterDNS: [$control]
		clusterDomain: cluster.local
		resolvConf: ""
		authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
		authorization: {mode: AlwaysAllow}
		evictionHard: {nodefs.available: 1Gi}
		imageGCHighThresholdPercent: 100
		volumePluginDir: $PWD/plugins
		containerRuntimeEndpoint: unix:///run/containerd/containerd.sock
	END
}

run_node() {
	local setting archive
	mkdir -p "$WORK/nodes/$1"/{lib,cni} "$WORK/logs/node$1"
	cd "$WORK/nodes/$1"
	configure_node "$1"
	hostname "node$1"
	protect_host
	mount -t tmpfs none /run
	mount --bind lib /var/lib
	mount --bind "$WORK/logs/node$1" /var/log
	# The kubelet insists on these values for the whole machine, so it is shown plain files that have them.
	for setting in vm/{overcommit_memory=1,panic_on_oom=0} kernel/{panic=10,panic_on_oops=1,keys/root_maxkeys=1000000,keys/root_maxbytes=25000000}; do
		echo "${setting#*=}" >"/run/${setting##*/}"
		mount --bind "/run/${setting##*/}" "/proc/sys/${setting%=*}"
	done
	mount --make-rshared /
	containerd --config containerd.toml &>/var/log/containerd.log &
	await test -S /run/containerd/containerd.sock
	for archive in "$WORK"/images/*.tar; do ctr -n k8s.io images import "$archive"; done
	kubelet --config kubelet.yaml --kubeconfig "$KUBECONFIG" --node-ip "10.15.0.$1" --node-labels "topology.kubernetes.io/zone=zone$1" &
	wait
}

start_nodes() {
	local node
	for node in 1 2 3; do
		PART=run_node nsenter --net="/run/netns/node$node" unshare --mount-proc --pid --uts --ipc --kill-child "$self" "$node" &>"$WORK/logs/node$node.log" &
		install -d -m 777 "$WORK/volumes/$node"
		kubectl apply -f - >/dev/null <<-END
			apiVersion: v1
			kind: PersistentVolume
			metadata: {name: volume$node}
			spec: {capacity: {storage: 4Gi}, accessModes: [ReadWriteOnce], hostPath: {path: $WORK/volumes/$node}}
		END
	done
	await kubectl wait --for=condition=Ready node/node{1,2,3}
	# Only the command uses services, so one kube-proxy is enough. The zero leaves the host's conntrack table alone.
	launch kube-proxy --kubeconfig "$KUBECONFIG" --proxy-mode nftables --hostname-override node1 --conntrack-max-per-core 0
}

run_cluster() {
	local root
	export KUBECONFIG=$WORK/kubeconfig KUBECACHEDIR=$WORK/cache
	unset {http,https}_proxy {HTTP,HTTPS}_PROXY # nothing outside can be reached from here
	protect_host
	mount -t tmpfs none /run
	mkdir -p "$WORK"/{logs,roots/pause}
	make_network
	start_control_plane
	cp "$debian/bin/busybox" "$WORK/roots/pause"
	make_image "$WORK/roots/pause" '["/busybox", "sleep", "inf"]'
	for root in "$IMAGES"/*; do make_image "$root" '["/baton"]'; done
	start_nodes
	"$@"
}

clean_up() {
	local outcome=$? running
	# The first process of a namespace ends only after all the others, so after this nothing writes to the folder.
	for running in $(jobs -rp); do ps -o pid= --ppid "$running" | xargs -r kill -KILL || true; done
	wait
	find "$WORK" -mindepth 1 -maxdepth 1 ! -name logs -exec rm -r {} +
	if ((outcome == 0)); then rm -r "$WORK"; else echo "failed; the logs are in $WORK/logs"; fi
}

isolate() {
	WORK=$(mktemp -d)
	WORK=$WORK PART=run_cluster setpriv --pdeathsig KILL unshare --mount-proc --pid --net --kill-child "$self" "$@" &
	trap clean_up EXIT
	wait $!
}

"${PART:-isolate}" "$@"
