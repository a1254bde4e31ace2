# Needs Go, and a C compiler for the race detector. The other tools are pinned
# in tools/go.mod and built into bin/. Tests also need Python 3.11 or later, whose
# packages are pinned in python/requirements and installed into .venv/.

GENERATED = $(shell find . -name '*.pb.go' | sort)
# These packages run whole clusters in real time. On two cores they would starve each other.
# They build the commands themselves, so a cached result says nothing of the code as it is now.
CLUSTERS = e2e lab/serving lab/slice lab/stage
# The race detector makes a cluster's work five times dearer, and on a small machine its leases lapse.
CLUSTER_RACE ?= $(shell test $$(go run tools/cores.go) -lt 4 && echo false || echo true)
PLATFORMS = linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
PIN = ../.venv/bin/uv pip compile pyproject.toml --quiet --universal --python-version 3.11 --no-annotate --custom-compile-command 'make pin'
PROTOC = .venv/bin/python -m grpc_tools.protoc -I api $(patsubst %,freshet/v1/%.proto,directory lookup publish)
# Each file of Python tests has clusters of its own, so files run side by side: one for every two cores, and at most four.
PYTEST_JOBS ?= $(shell cores=$$(go run tools/cores.go); echo $$((cores < 4 ? 0 : cores < 8 ? cores / 2 : 4)))
PYTEST = PATH="$(CURDIR)/bin:$$PATH" .venv/bin/pytest --numprocesses $(PYTEST_JOBS) --dist loadfile
MYPY = .venv/bin/mypy --config-file python/pyproject.toml
INSTALL = .venv/bin/uv pip install --quiet --python .venv --no-deps

.PHONY: help build test mutants audit verify generate format pin
.PHONY: test-go test-alerts test-safetensors test-browser test-python test-torch
.PHONY: verify-format verify-lint verify-modules verify-generated verify-platforms verify-python

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / {printf "  %-16s %s\n", $$1, $$2}' Makefile

build: ## Build the commands into bin/
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

test: test-go test-alerts test-safetensors test-python ## Run every test that needs no browser or PyTorch

# Each simulation is one goroutine, so the race detector would only slow it.
test-go: ## Run the tests that need only Go, most of them with the race detector
	go test -race -timeout 30m $$(go list ./... | grep -vE '/(internal/simulation|internal/publishing/precision|$(subst $() ,|,$(CLUSTERS)))$$')
	go test -race=$(CLUSTER_RACE) -count 1 -timeout 60m -p 1 $(addprefix ./,$(CLUSTERS))
	go test -timeout 20m ./internal/simulation ./internal/publishing/precision
	go test -tags purego ./internal/feeding/coding/... ./internal/model/weight

mutants: ## Plant bugs one at a time, and check that a test catches each. ONLY=NAME picks some, JOBS=N runs N at once
	go run ./mutants $(if $(JOBS),--jobs $(JOBS)) $(ONLY)

audit: .venv/.test ## Check the promises from outside while nodes fail; needs Linux and root. ONLY=A,B picks scenarios, FLAGS='--seed 7', CHECKOUT=FOLDER
	audit/run $(or $(CHECKOUT),.) $(or $(ONLY),all) $(FLAGS)

test-alerts: bin/promtool ## Test the alert rules with promtool, and with a Prometheus that watches a cluster fail
	bin/promtool check config --syntax-only deploy/prometheus/prometheus.yaml
	bin/promtool check rules deploy/prometheus/alerts.yaml
	bin/promtool test rules deploy/prometheus/alerts_test.yaml
	go test -count 1 -tags alerts -run TestAlerts ./e2e

test-safetensors: .venv/.test ## Test import and export with the real safetensors library
	go test -count 1 -tags safetensors -run TestTheRealSafetensors ./e2e

test-browser: ## Test the status page in Chromium, and leave pictures in out/screenshots
	tools/get-chromium
	go test -count 1 -tags browser -run TestBrowser ./e2e

test-python: build .venv/.test ## Run only the Python client's tests
	$(PYTEST) python/tests/client

test-torch: build .venv/.torch ## Check and test the Python code that needs PyTorch and TorchRec, which take 6 GB
	$(MYPY) python/src python/examples
	OMP_NUM_THREADS=1 $(PYTEST) python/tests/torch
	go test -count 1 -tags torch -run TestTheReadmesPython ./e2e

verify: verify-format verify-lint verify-modules verify-generated verify-platforms verify-python ## Check format, lint, modules, generated code and other platforms

generate: bin/.tools .venv/.test ## Regenerate Go and Python code from the .proto files
	bin/buf generate
	$(PROTOC) --python_out python/src --pyi_out python/src

format: bin/.tools .venv/.test ## Format Go, Python and .proto files
	gofmt -w .
	.venv/bin/ruff format python
	bin/buf format --write

pin: .venv/bin/uv ## Pin the Python packages that tests use, after a change to python/pyproject.toml
	cd python && $(PIN) --group test -o requirements/test.txt
	cd python && $(PIN) --group torchrec --extra example -c requirements/test.txt --no-emit-package fbgemm-gpu -o requirements/torch.txt

verify-format: bin/.tools
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run 'make format' for: $$unformatted"; exit 1; }
	bin/buf format --diff --exit-code

verify-lint: bin/.tools
	go vet -tags alerts,browser,safetensors,torch ./...
	bin/staticcheck -tags alerts,browser,safetensors,torch ./...
	bin/buf lint

verify-modules:
	go mod tidy -diff
	go -C tools mod tidy -diff

verify-generated: bin/.tools
	rm -rf out/generated
	bin/buf generate --output out/generated
	@for file in $$( (cd out/generated && find . -type f; echo $(GENERATED) | tr ' ' '\n') | sort -u); do \
		cmp $$file out/generated/$$file || { echo "run 'make generate'"; exit 1; }; \
	done
	rm -rf out/generated

verify-platforms:
	for platform in $(PLATFORMS); do \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build ./... || exit 1; \
	done

verify-python: .venv/.test
	.venv/bin/ruff format --check python
	.venv/bin/ruff check python
	$(MYPY) --exclude '/torch' python/src python/bench
	rm -rf out/python && mkdir -p out/python
	$(PROTOC) --python_out out/python --pyi_out out/python
	@diff -r -x '__*' out/python/freshet/v1 python/src/freshet/v1 || { echo "run 'make generate'"; exit 1; }

bin/.tools: tools/go.mod tools/go.sum
	GOBIN=$(CURDIR)/bin go -C tools install tool
	@touch $@

bin/promtool:
	tools/get-prometheus

.venv/bin/uv:
	python3 -m venv .venv
	.venv/bin/pip install --quiet uv==0.14.0

.venv/.test: python/requirements/test.txt python/pyproject.toml | .venv/bin/uv
	$(INSTALL) --requirements $< --editable python
	@touch $@

.venv/.torch: python/requirements/torch.txt .venv/.test
	$(INSTALL) --requirements $<
	@touch $@
