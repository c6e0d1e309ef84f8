TOOL := go tool -modfile=$(CURDIR)/tools/go.mod
TYPESCRIPT := clients/typescript
NODE_MODULES := $(TYPESCRIPT)/node_modules/.package-lock.json
# Without Node.js the TypeScript checks are skipped, except with CI=true.
CHECK_TYPESCRIPT := $(or $(filter true,$(CI)),$(shell command -v npm))

.PHONY: release typescript-build typescript-lint typescript-test
.PHONY: check-faults build test lint generate bench-build bench-compare bench-scenarios

build:
	go build -o bin/meridian ./cmd/meridian

test: typescript-test
	go test ./...
	cd bench && go test ./...

lint: typescript-lint
	go vet ./...
	$(TOOL) golangci-lint run --allow-parallel-runners ./...
	cd bench && go vet ./... && $(TOOL) golangci-lint run --allow-parallel-runners ./...

generate: $(NODE_MODULES)
	$(TOOL) buf generate
	$(TOOL) buf generate --template $(TYPESCRIPT)/buf.gen.yaml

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
check-faults:
	go run ./test/faults run --wall-clock-jumps $(FAULT_FLAGS)

# SIMULATE_FLAGS takes the flags of `go run ./test/simulation/cmd/simulate`, such as -count 100000.
simulate:
	go run ./test/simulation/cmd/simulate -count 2000 $(SIMULATE_FLAGS)

# MUTATION_FLAGS takes the flags of `go run ./test/mutation`, such as -run fsync.
mutation:
	go run ./test/mutation $(MUTATION_FLAGS)

# VERSION and PLATFORMS override the defaults of the script.
release:
	scripts/release.sh dist

$(NODE_MODULES): $(TYPESCRIPT)/package-lock.json
	cd $(TYPESCRIPT) && npm ci --no-audit --no-fund

typescript-build: $(NODE_MODULES)
	cd $(TYPESCRIPT) && npm run --silent build

ifneq ($(CHECK_TYPESCRIPT),)
typescript-lint typescript-test: typescript-%: $(NODE_MODULES)
	cd $(TYPESCRIPT) && npm run --silent $*
else
typescript-lint typescript-test:
	@echo "Skipping $@ and the TypeScript conformance scenarios: they need Node.js 20 and npm."
endif
