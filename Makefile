TOOL := go tool -modfile=$(CURDIR)/tools/go.mod
# A check whose program is missing is skipped, except with CI=true.
CHECK_SPEC := $(or $(filter true,$(CI)),$(shell command -v spin))

TEST_FLAGS := -timeout 60m
# These packages start server processes. They run one at a time, so that they do
# not starve each other, and uncached, because the go command cannot see that
# they depend on the server's sources.
PACKAGING_PACKAGES := ./examples/batch ./examples/orderbook ./examples/settlement ./test/install ./test/deploy
CLUSTER_PACKAGES := $(PACKAGING_PACKAGES) ./test/conformance ./test/e2e ./test/faults ./test/knownissues
CLUSTER_TEST_FLAGS := $(TEST_FLAGS) -p 1 -count 1
UNIT_PACKAGES = $(filter-out $(shell go list $(CLUSTER_PACKAGES)),$(shell go list ./...))
# One process test for each main feature and each kind of fault.
SMOKE_TESTS := Tutorial LockFeatures ElectionSets PrefixWatch Agent Security BadInputIsRejected \
	FiveRegionsWithDefaultTiming BothSidesOfSplitServeTheirOwnNamespaces NamespaceOperationsUnderLoad \
	RollingRestartLosesNoLock ReplicaRecoversFromDiskFaults VoterRecoversFromDiskFaults \
	RestoredClusterExceedsEveryIssuedToken UnresponsiveClientsBlockNoLock
# These packages share memory between goroutines.
RACE_PACKAGES := ./client ./fence $(addprefix ./fence/,grpcfence httpfence pgfence redisfence servicefence) $(addprefix ./internal/,actor cli consensus/storage devcluster/wanproxy gateway gateway/access platform/pki platform/vfs server/httpapi transport)

.NOTPARALLEL:
.PHONY: build lint generate indexes pgo-profile release bench-build bench-compare bench-scenarios check-faults check-release simulate mutation
.PHONY: test-quick test-merge test
.PHONY: $(addprefix test-,unit spec race smoke e2e faults operations conformance known-issues packaging kubelock otel s3fence bench)

build:
	go build -o bin/meridian ./cmd/meridian

include clients/clients.mk

# The three tiers: after an edit, before a merge, and everything.
test-quick:
	@go test $(TEST_FLAGS) $(filter-out %/test/simulation,$(UNIT_PACKAGES))

test-merge: build clients-build
	@scripts/run-lanes.sh '6 test-smoke test-conformance test-spec' '5 clients-test lint' '5 test-unit test-race'

test: build clients-build
	@scripts/run-lanes.sh \
		'6 test-e2e test-faults test-bench test-spec' \
		'5 clients-test test-conformance test-known-issues test-packaging test-kubelock test-race' \
		'5 test-unit test-operations test-s3fence test-otel'

test-unit:
	@go test $(TEST_FLAGS) $(UNIT_PACKAGES)
	@go test $(TEST_FLAGS) -tags countvisits -run ^TestStepWork ./internal/regional/lockstate

# Each job needs up to 1 GiB.
test-spec:
ifneq ($(CHECK_SPEC),)
	JOBS=$${JOBS:-$$(($$(nproc) < 8 ? $$(nproc) : 8))} spec/check.sh
else
	@echo "Skipping $@: the model checker spin is not installed."
endif

test-smoke:
	go test $(CLUSTER_TEST_FLAGS) -run "^Test($$(echo $(SMOKE_TESTS) | tr ' ' '|'))$$" ./test/e2e

test-e2e test-conformance: test-%:
	go test $(CLUSTER_TEST_FLAGS) ./test/$*

test-faults:
	go test $(CLUSTER_TEST_FLAGS) -skip TestOperationsUnderLoad ./test/faults

test-known-issues:
	go test $(CLUSTER_TEST_FLAGS) ./test/knownissues

test-packaging:
	go test $(CLUSTER_TEST_FLAGS) $(PACKAGING_PACKAGES)

# These tests mostly wait for timeouts, so more of them run at once than there are CPUs.
test-kubelock: build
	cd clients/kubelock && MERIDIAN_BINARY=$(CURDIR)/bin/meridian go test $(TEST_FLAGS) -count 1 -parallel 32 ./...

test-otel: build
	cd clients/otelmeridian && MERIDIAN_BINARY=$(CURDIR)/bin/meridian go test $(TEST_FLAGS) -count 1 ./...

test-s3fence: build
	cd fence/s3fence && MERIDIAN_BINARY=$(CURDIR)/bin/meridian go test $(TEST_FLAGS) -count 1 ./...

test-bench:
	cd bench && go test $(CLUSTER_TEST_FLAGS) ./...

test-operations:
	go test $(CLUSTER_TEST_FLAGS) -run TestOperationsUnderLoad ./test/faults

# Each package runs its tests on all CPUs, so more than two would starve each other's servers.
test-race:
	go build -race $(RACE_PACKAGES)
	go test $(TEST_FLAGS) -p 2 -race $(RACE_PACKAGES)

lint: page-lint shell-lint clients-lint
	go vet ./...
	$(TOOL) golangci-lint run --allow-parallel-runners ./...
	cd bench && go vet ./... && $(TOOL) golangci-lint run --allow-parallel-runners ./...
	cd fence/s3fence && go vet ./... && $(TOOL) golangci-lint run --allow-parallel-runners ./...
	cd clients/kubelock && go vet ./... && $(TOOL) golangci-lint run --allow-parallel-runners ./...
	cd clients/otelmeridian && go vet ./... && $(TOOL) golangci-lint run --allow-parallel-runners ./...

PAGE := internal/observability/webui
CHECK_TYPESCRIPT := $(filter typescript,$(CLIENT_LANGUAGES))
.PHONY: page-lint shell-lint
page-lint: $(if $(CHECK_TYPESCRIPT),$(NODE_MODULES))
ifneq ($(CHECK_TYPESCRIPT),)
	$(TYPESCRIPT)/node_modules/.bin/tsc --project $(PAGE)
	$(TYPESCRIPT)/node_modules/.bin/eslint --config $(TYPESCRIPT)/eslint.config.js $(PAGE)/static
	$(TYPESCRIPT)/node_modules/.bin/prettier --print-width 120 --check $(PAGE)/static/*.js
endif

shell-lint:
ifneq ($(or $(filter true,$(CI)),$(shell command -v shellcheck)),)
	shellcheck --severity warning .ci/run $(shell git ls-files '*.sh')
endif

generate: $(NODE_MODULES) $(VIRTUALENV)
	$(TOOL) buf generate
	$(TOOL) buf generate --template $(TYPESCRIPT)/buf.gen.yaml
	$(PYTHON)/tools/generate.sh

indexes:
	go run ./scripts/indexes

pgo-profile: bench-build
	scripts/record-profile.sh

bench-build:
	cd bench && go build -o ../bin/meridian-bench ./cmd/meridian-bench

# BENCH_FLAGS takes the flags of `meridian-bench compare`.
bench-compare: build bench-build
	bin/meridian-bench compare $(BENCH_FLAGS)

# SCENARIOS takes names from `meridian-bench scenario --help`, and BENCH_FLAGS its flags.
SCENARIOS ?= all
bench-scenarios: build bench-build
	bin/meridian-bench scenario $(SCENARIOS) $(BENCH_FLAGS)

# FAULT_FLAGS takes the flags of `go run ./test/faults run`, such as --seed 7.
check-faults: $(CLIENT_LANGUAGES:=-build)
	go run ./test/faults run --wall-clock-jumps $(foreach name,$(CLIENT_LANGUAGES),--driver $(name)=clients/$(name)/tools/conformance-driver) $(FAULT_FLAGS)

# The check before a release. PREVIOUS_BINARY is the meridian executable of the previous release.
SEED ?= 1
RELEASE_FLAGS_mixed := --all-modes --fast-clock-rate 1.222 --long-ttl 15s --groups 2 --duration 5m
RELEASE_FLAGS_fast := --all-modes --fast-clock-rate 1.222 --mostly-fast --delegation-duration 10s --duration 5m
RELEASE_FLAGS_long := --all-modes --fast-clock-rate 1.222 --long-ttl 40s --reboots=false --duration 5m
RELEASE_FLAGS_tolerated := --all-modes --fast-clock-rate 1.222 --tolerated-faults --duration 3m
RELEASE_FLAGS_failovers := --failovers --duration 1m
RELEASE_FLAGS_conversion = --conversion --upgrade-from $(PREVIOUS_BINARY)
RELEASE_FLAGS_upgrade = --upgrade-from $(PREVIOUS_BINARY)
check-release: $(addprefix check-release-,mixed fast long tolerated failovers conversion upgrade)

check-release-%:
	$(MAKE) check-faults FAULT_FLAGS="--seed $(SEED) --workers 2 $(RELEASE_FLAGS_$*)"

# SIMULATE_FLAGS takes the flags of `go run ./test/simulation/cmd/simulate`, such as -count 100000.
simulate:
	go run ./test/simulation/cmd/simulate -count 2000 $(SIMULATE_FLAGS)

# MUTATION_FLAGS takes the flags of `go run ./test/mutation`, such as -run fsync.
mutation:
	go run ./test/mutation $(MUTATION_FLAGS)

# VERSION and PLATFORMS override the defaults of the script.
release:
	scripts/release.sh dist
