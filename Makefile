# Needs Go, and a C compiler for the race detector. The other tools are pinned
# in tools/go.mod and built into bin/. Tests also need Python 3.11 or later, whose
# packages are pinned in python/requirements and installed into .venv/.

GENERATED = $(shell find . -name '*.pb.go' | sort)
PLATFORMS = linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
VERSION = $(shell tools/version)
PIN = ../.venv/bin/uv pip compile pyproject.toml --quiet --universal --python-version 3.11 --no-annotate --custom-compile-command 'make pin'
PROTOC = .venv/oldest/bin/python -m grpc_tools.protoc -I api $(patsubst %,freshet/v1/%.proto,directory lookup bulk publish release table writers)
MYPY = .venv/bin/mypy --config-file python/pyproject.toml
INSTALL = .venv/bin/uv pip install --quiet --python .venv --no-deps

# lanes/suites.go says what each suite runs. docs/testing.md describes them.
GO_SUITES = unit simulation purego e2e lab
SUITES = $(GO_SUITES) alerts safetensors python $(WITH)
NEEDS_unit = system-packages
NEEDS_e2e = system-packages
NEEDS_lab = system-packages
NEEDS_alerts = bin/promtool
CONTROL_PLANE = bin/etcd bin/kube-apiserver bin/kube-controller-manager bin/kubectl
NEEDS_deploy = build bin/helm bin/weed $(CONTROL_PLANE)
NEEDS_browser = chromium
NEEDS_safetensors = .venv/.test
NEEDS_python = build .venv/.test .venv/.oldest
NEEDS_torch = build libfreshet .venv/.torch

.PHONY: help build libfreshet dist test mutants audit verify generate format pin
.PHONY: test-go test-alerts test-safetensors test-browser test-deploy test-python test-torch system-packages chromium
.PHONY: verify-format verify-lint verify-modules verify-generated verify-platforms verify-python verify-torch

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / {printf "  %-16s %s\n", $$1, $$2}' Makefile

build: ## Build the commands into bin/
	CGO_ENABLED=0 go build -ldflags '-X github.com/larkfeed/freshet/internal/machine/software.version=$(VERSION)' -o bin/ ./cmd/...

libfreshet: | system-packages ## Build the C library for this machine into out/libfreshet
	libfreshet/build out/libfreshet

dist: .venv/bin/uv bin/helm libfreshet ## Build the archives, C library, container images, chart and wheel into out/dist, with checksums
	tools/dist $(PLATFORMS)

test: $(foreach suite,$(SUITES),$(NEEDS_$(suite))) ## Run the tests. WITH='browser deploy torch' adds those suites; SUITES=, LANE= and RUN= pick some
	PATH="$(CURDIR)/bin:$$PATH" go run ./lanes $(SUITES) $(if $(LANE),--lane $(LANE)) $(if $(RUN),--run '$(value RUN)') $(FLAGS)

test-go: ## Run the tests that need only Go
	@$(MAKE) --no-print-directory test SUITES='$(GO_SUITES)'

test-alerts test-safetensors test-browser test-deploy test-python test-torch: test-%:
	@$(MAKE) --no-print-directory test SUITES=$*

mutants: ## Plant bugs one at a time, and check that a test catches each. ONLY=NAME picks some, JOBS=N runs N at once, FLAGS='--part 1/4'
	go run ./mutants $(FLAGS) $(if $(JOBS),--jobs $(JOBS)) $(ONLY)

audit: .venv/.test ## Check the promises from outside while nodes fail; needs Linux and root. ONLY=A,B picks scenarios, FLAGS='--seed 7', CHECKOUT=FOLDER
	audit/run $(or $(CHECKOUT),.) $(or $(ONLY),all) $(FLAGS)

.PHONY: test-gpu
test-gpu: build .venv/.torch ## Test the PyTorch mirror on an NVIDIA GPU, which CI does not have
	PATH="$(CURDIR)/bin:$$PATH" .venv/bin/pytest python/tests/gpu

verify: verify-format verify-lint verify-modules verify-generated verify-platforms verify-python ## Check format, lint, modules, generated code and other platforms

generate: bin/.tools .venv/.oldest ## Regenerate Go and Python code from the .proto files
	bin/buf generate
	$(PROTOC) --python_out python/src --pyi_out python/src

format: bin/.tools .venv/.test ## Format Go, Python and .proto files
	gofmt -w .
	.venv/bin/ruff format python
	bin/buf format --write

pin: .venv/bin/uv ## Pin the Python packages that tests use, after a change to python/pyproject.toml
	cd python && $(PIN) --group test -o requirements/test.txt
	cd python && $(PIN) --group oldest --resolution lowest-direct -o requirements/oldest.txt
	cd python && $(PIN) --group torchrec --extra example -c requirements/test.txt --no-emit-package fbgemm-gpu -o requirements/torch.txt

verify-format: bin/.tools
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run 'make format' for: $$unformatted"; exit 1; }
	bin/buf format --diff --exit-code

verify-lint: bin/.tools
	go vet -tags alerts,browser,s3,safetensors,torch ./...
	bin/staticcheck -tags alerts,browser,s3,safetensors,torch ./...
	cd tools && go vet ./... && ../bin/staticcheck ./...
	bin/buf lint

verify-modules:
	go mod tidy -diff
	go -C tools mod tidy -diff

# The underscore hides the folder from Go, whose linters may be running meanwhile.
verify-generated: bin/.tools
	rm -rf out/_generated
	bin/buf generate --output out/_generated
	@for file in $$( (cd out/_generated && find . -type f; echo $(GENERATED) | tr ' ' '\n') | sort -u); do \
		cmp $$file out/_generated/$$file || { echo "run 'make generate'"; exit 1; }; \
	done
	rm -rf out/_generated

verify-platforms:
	for platform in $(PLATFORMS); do \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build ./... || exit 1; \
	done

verify-python: .venv/.test .venv/.oldest
	.venv/bin/ruff format --check python
	.venv/bin/ruff check python
	$(MYPY) --exclude '/torch' python/src python/bench
	rm -rf out/python && mkdir -p out/python
	$(PROTOC) --python_out out/python --pyi_out out/python
	@diff -r -x '__*' out/python/freshet/v1 python/src/freshet/v1 || { echo "run 'make generate'"; exit 1; }

verify-torch: .venv/.torch ## Check the types of the Python code that needs PyTorch and TorchRec, which take 6 GB
	$(MYPY) --cache-dir out/mypy-torch python/src python/examples python/bench/torch*.py

system-packages:
	@tools/get-packages

# Only one apt-get can run at a time.
chromium: system-packages
	@tools/get-chromium

bin/.tools: tools/go.mod tools/go.sum
	GOBIN=$(CURDIR)/bin go -C tools install tool
	@touch $@

bin/promtool:
	tools/get-prometheus

bin/helm:
	tools/get-from-conda helm kubernetes-helm=4.2

# One installer runs at a time.
bin/weed: | bin/helm
	tools/get-from-conda weed seaweedfs=4.18
bin/etcd: | bin/weed
	tools/get-from-conda etcd etcd
bin/kube-apiserver: | bin/etcd
	tools/get-from-conda kube-apiserver kubernetes-server=1.34
bin/kube-controller-manager: | bin/kube-apiserver
	tools/get-from-conda kube-controller-manager kubernetes-server=1.34
bin/kubectl: | bin/kube-controller-manager
	tools/get-from-conda kubectl kubernetes-client=1.34

.venv/bin/uv: | system-packages
	python3 -m venv .venv
	.venv/bin/pip install --quiet uv==0.14.0

.venv/.test: python/requirements/test.txt python/pyproject.toml | .venv/bin/uv
	$(INSTALL) --requirements $< --editable python
	@touch $@

# The oldest dependencies that the package allows. Some have wheels only up to Python 3.12.
.venv/.oldest: python/requirements/oldest.txt python/pyproject.toml | .venv/.test
	.venv/bin/uv venv --quiet --allow-existing --python '>=3.11,<3.13' .venv/oldest
	.venv/bin/uv pip install --quiet --python .venv/oldest --no-deps --requirements $< --editable python
	@touch $@

.venv/.torch: python/requirements/torch.txt .venv/.test
	$(INSTALL) --requirements $<
	@touch $@
