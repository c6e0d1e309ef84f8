TOOL := go tool -modfile=$(CURDIR)/tools/go.mod

.PHONY: check-faults build test lint generate bench-build bench-compare

build:
	go build -o bin/meridian ./cmd/meridian

test:
	go test ./...
	cd bench && go test ./...

lint:
	go vet ./...
	$(TOOL) golangci-lint run --allow-parallel-runners ./...
	cd bench && go vet ./... && $(TOOL) golangci-lint run --allow-parallel-runners ./...

generate:
	$(TOOL) buf generate

bench-build:
	cd bench && go build -o ../bin/meridian-bench ./cmd/meridian-bench

# BENCH_FLAGS takes the flags of `meridian-bench compare`.
bench-compare: build bench-build
	bin/meridian-bench compare $(BENCH_FLAGS)

# FAULT_FLAGS takes the flags of `go run ./test/faults run`, such as --seed 7.
check-faults:
	go run ./test/faults run --wall-clock-jumps $(FAULT_FLAGS)
