# Needs only Go. The other tools are pinned in tools/go.mod and built into bin/.

.PHONY: help build test verify generate format

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / {printf "  %-10s %s\n", $$1, $$2}' Makefile

build: ## Build the commands into bin/
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

generate: bin/.tools ## Regenerate Go code from the .proto files
	bin/buf generate

bin/.tools: tools/go.mod tools/go.sum
	GOBIN=$(CURDIR)/bin go -C tools install tool
	@touch $@
