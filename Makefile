# `make help` lists the targets: each one's description follows its `##`.

VERSION   ?= $(shell git describe --tags --always --dirty)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
# What a release archive has beside the program.
SHIPPED = README.md CHANGELOG.md docs deploy python

folders_with = $(dir $(shell git ls-files $(1) '*/$(1)'))

.PHONY: build
build: ## Build bin/baton
	go build -o bin/baton ./cmd/baton

# This test leaves members a fifth of their time, which the race detector would use up by itself.
STARVED = TestAFloodHoldsUpNoRenewal
# These judge leases and waits by the wall clock, so each has the cores to itself.
TIMED = . ./openai ./proxy ./directory/etcd ./directory/etcd/member ./test/e2e
# Their runs have one thread each, so the race detector would only slow them.
SIMULATED = ./internal/verify/sim ./internal/verify/jurymodel

.PHONY: test
test: test-real test-sim ## Run the Go tests

.PHONY: test-real
test-real: ## Run all Go tests but the simulated ones, with the race detector except in STARVED
	go test -race -timeout 30m $$(go list ./... | grep -vxF "$$(go list $(TIMED) $(SIMULATED))")
	go test -race -timeout 30m -p 1 -skip '^$(STARVED)$$' $(TIMED)
	go test -run '^$(STARVED)$$' ./directory/etcd

.PHONY: test-sim
test-sim: ## Run the simulator's scripted tests, and those of the jury's model
	go test -timeout 30m $(SIMULATED)

.PHONY: sim
sim: ## Simulate SEEDS (20000) seeded runs with faults, from FIRST (0); SEED=n replays one in full; MODE picks one kind
	go test ./internal/verify/sim -count=1 -timeout 0 -v -run '^TestSeeds$$' -args -mode '$(MODE)' \
		$(if $(SEED),-first $(SEED) -seeds 1 -trace,-first $(or $(FIRST),0) -seeds $(or $(SEEDS),20000))

MUTANTS_safety = $$
MUTANTS_policy = OfThePolicy

.PHONY: mutants
mutants: ## Remove each safeguard and each policy in turn, and fail unless the simulator notices; OF=safety or OF=policy picks one kind
	go test ./internal/verify/sim -count=1 -timeout 1h -v -run '^TestMutants$(MUTANTS_$(OF))' -args -mutants

.PHONY: jury-model
jury-model: ## Explore every state of the jury's model; takes 20 minutes and about 16 GiB
	for size in 'abc,bcd -restarts abcd' 'abc,bcd -ride 4 -restarts a' 'abc -ride 6 -restarts abc' abc,abc,bcd 'a,ab,- -ride 4 -restarts ab' \
		-,abcd,a 'a,b,c -forgettings 2' 'a,d -forgettings 1 -ride 4 -restarts a' 'ab,d -forgettings 2' 'abc,bcd -forgettings 1'; do \
		go run ./internal/verify/jurymodel -juries $$size || exit; done
	go run ./internal/verify/jurymodel -remove

.PHONY: lint
lint: ## Lint every Go module and shell script
	failed=0; for module in $(call folders_with,go.mod); do (cd $$module && golangci-lint run ./...) || failed=1; done; exit $$failed
	shellcheck -x .ci/run $$(git ls-files '*.sh')

.PHONY: cross
cross: ## Check that everything compiles for macOS and arm64
	GOOS=darwin GOARCH=arm64 go vet ./...

.PHONY: dist
dist: ## Build release archives in dist/
	rm -rf dist
	set -e; for platform in $(PLATFORMS); do \
		os=$${platform%/*}; arch=$${platform#*/}; name=baton-$(VERSION)-$$os-$$arch; \
		CGO_ENABLED=0 GOOS=$$os GOARCH=$$arch go build -trimpath -ldflags '-s -w -X fernhollow.example/baton/internal/sys/release.version=$(VERSION)' \
			-o dist/$$name/bin/baton ./cmd/baton; \
		git archive HEAD $(SHIPPED) | tar -x -C dist/$$name; \
		tar -C dist -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && shasum -a 256 *.tar.gz > SHA256SUMS

.PHONY: help
help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-14s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

.PHONY: referee
referee: build ## Build bin/referee, which judges bin/baton from outside
	go build -C bench/referee -o "$(CURDIR)/bin/referee" .

.PHONY: test-tools
test-tools: ## Test the referee and the comparisons with other systems, which are modules of their own
	go test -C bench/referee ./...
	go test -C bench/peers ./...
	go test -C bench/serving ./...

.PHONY: test-machines
test-machines: referee ## Lose whole machines for a minute, and judge the promises; needs root, ip and nft
	bin/referee bench/workloads/machines-smoke.json

.PHONY: known-cases
known-cases: ## Show the known issues that need real processes; takes 20 minutes, and needs root, curl, jq, python3, ip and nft
	go test ./test/cases -count=1 -timeout 1h -v -args -play

.PHONY: promises
promises: referee ## Check each documented promise while real nodes fail; needs the same. PROMISES=-help lists options
	bin/referee scenes $(PROMISES)

.PHONY: bench-peers
bench-peers: ## Compare a step's cost with gRPC, NATS, Proto.Actor and raw TCP; PEERS=-help lists options
	go build -C bench/peers -o "$(CURDIR)/bin/peers" .
	bin/peers $(PEERS)

.PHONY: bench-serving
bench-serving: build bin/.serving/dynamo/installed bin/.serving/ray/installed bin/.serving/etcd/bin/etcd ## Compare faults and throughput with Dynamo and Ray Serve; needs root, ip, Python 3.11 and micromamba. SERVING=-help lists options
	go build -C bench/serving -o "$(CURDIR)/bin/serving" .
	bin/serving $(SERVING)

bin/.serving/%/installed: bench/serving/%.txt
	python3.11 -m venv $(@D)
	$(@D)/bin/pip install -q --no-cache-dir --no-deps --only-binary :all: -r $<
	touch $@

bin/.serving/etcd/bin/etcd:
	micromamba create -qy -p "$(CURDIR)/bin/.serving/etcd" -c conda-forge etcd=3.4.16

.PHONY: deploy-tools
deploy-tools: $(if $(shell command -v kube-apiserver),,bin/.kubernetes/bin/kube-apiserver) bin/.helm/bin/helm

.PHONY: test-deploy-files
test-deploy-files: build deploy-tools ## Test the units, alerts, chart, dashboard and HAProxy file in deploy/; needs haproxy, promtool, systemd-analyze and micromamba
	PATH="$(CURDIR)/bin/.helm/bin:$$PATH:$(CURDIR)/bin/.kubernetes/bin" go test -C test/deploy -count=1 ./...

# The chart's manifests are applied to this API server. Go's tools skip a folder with such a name.
bin/.kubernetes/bin/kube-apiserver:
	micromamba create -qy -p "$(CURDIR)/bin/.kubernetes" -c conda-forge kubernetes-server=1.34.3 kubernetes-client=1.34.3 etcd=3.4.16

bin/.helm/bin/helm:
	micromamba create -qy -p "$(CURDIR)/bin/.helm" -c conda-forge kubernetes-helm=4.2.0

.PHONY: test-pods
test-pods: bin/.kubernetes/bin/kube-apiserver bin/.helm/bin/helm bin/.coredns/bin/coredns bin/.containerd/usr/sbin/runc ## Install the chart on real kubelets, and change it under load; needs root, Debian 12, ip, nft, jq and micromamba. OLD=4184008 starts from that release's manifests
	rm -rf bin/.images bin/.old
	mkdir -p bin/.images/empty
	CGO_ENABLED=0 go build -o bin/.images/baton/baton ./cmd/baton
ifdef OLD
	git archive --prefix=bin/.old/ $(OLD) | tar -x
	CGO_ENABLED=0 go build -C bin/.old -buildvcs=false -o ../.images/old/baton ./cmd/baton
endif
	IMAGES="$(CURDIR)/bin/.images" test/deploy/kubelets.sh test/deploy/pods.sh

bin/.coredns/bin/coredns:
	micromamba create -qy -p "$(CURDIR)/bin/.coredns" -c conda-forge coredns=1.8.4

# Installing these packages would start a containerd on the host, so they are only unpacked.
bin/.containerd/usr/sbin/runc:
	mkdir -p bin/.containerd
	cd bin/.containerd && apt-get download -qq busybox-static containerd containernetworking-plugins runc && \
		for package in *.deb; do dpkg -x $$package . && rm $$package || exit; done

.PHONY: test-deploy
test-deploy: test-deploy-files ## Do that, and then try docs/guides/deploy.md in network namespaces; needs root and haproxy
	test/deploy/try.sh

.PHONY: test-sdk test-sdk-go test-sdk-node test-sdk-python
test-sdk: test-sdk-go test-sdk-node test-sdk-python ## Drive a real cluster with OpenAI's SDKs for Go, Node and Python
test-sdk-go: build
	go test -C test/sdk/go -count=1 ./...
test-sdk-node: build test/sdk/node/node_modules
	cd test/sdk/node && npm test
test-sdk-python: build
	cd test/sdk/python && python -m unittest

.PHONY: test-python
test-python: build ## Test the Python package, and its example through faults; needs numpy and pytest
	cd python && pytest -q

check_python = ruff check && ruff format --check && mypy .

.PHONY: lint-python
lint-python: ## Check all Python but the Llama engine with ruff and mypy
	set -e; for project in $(filter-out python/llama/,$(call folders_with,pyproject.toml)); do (cd $$project && $(check_python)); done

.PHONY: test-llama
test-llama: build ## Check and test the Llama engine; needs pytorch, transformers, openai, pytest, ruff and mypy
	cd python/llama && $(check_python) && pytest -q

.PHONY: gguf
gguf: ## Build bin/baton-gguf, which serves GGUF models on llama.cpp; needs GCC, CMake and pip
	$(MAKE) -C gguf build

.PHONY: test-gguf
test-gguf: ## Build and test it, with a stage killed in mid-answer
	$(MAKE) -C gguf test

.PHONY: test-gguf-architectures
test-gguf-architectures: ## Prove that each architecture which it serves is exact when cut into stages
	$(MAKE) -C gguf test-architectures

.PHONY: bench-llama-cpp
bench-llama-cpp: ## Compare baton-gguf with llama-server and RPC; needs micromamba, or MODELS=/paths/to/gguf. BENCH=--help lists options
	$(MAKE) -C gguf bench

.PHONY: lint-page
lint-page: internal/operate/dashboard/node_modules ## Check the live page's script with tsc and eslint
	cd internal/operate/dashboard && npm run check

.PHONY: npm-packages
npm-packages: $(addsuffix node_modules,$(call folders_with,package.json))
%/node_modules: %/package-lock.json
	cd $* && npm ci --no-audit --no-fund

.PHONY: lint-alerts
lint-alerts: ## Check and test the alert rules with promtool
	promtool check rules --lint-fatal deploy/alerts.yml
	promtool test rules deploy/alerts_test.yml

.PHONY: bench-directory
bench-directory: ## Run 10,000 holders against a real directory, through churn and a leader's death
	go run ./directory/etcd/internal/scale

.PHONY: bench-restart
bench-restart: ## Kill 2,084 nodes with their directory, start them again, and time their names
	go run ./directory/etcd/internal/restart
