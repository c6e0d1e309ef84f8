TOOL := go tool -modfile=$(CURDIR)/tools/go.mod

.PHONY: build test lint generate

build:
	go build -o bin/meridian ./cmd/meridian

test:
	go test ./...

lint:
	go vet ./...
	$(TOOL) golangci-lint run --allow-parallel-runners ./...

generate:
	$(TOOL) buf generate
