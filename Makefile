# Everything that these targets install stays inside the checkout, in .venv and .tools.
PYTHON ?= python3
VENV := $(CURDIR)/.venv
BIN := $(VENV)/bin
NATIVE_SOURCES := $(wildcard src/coframe/*/native/*.[ch])
DECODER_TESTS := tests/audit/test_native.py tests/audit/test_native_verifier.py \
	tests/aggregation/test_passes.py tests/aggregation/test_huffman_update.py \
	$(addprefix tests/aggregation/test_payload.py::test_,section_round_trip corrupted_sections_decode_as_specified) \
	$(addprefix tests/audit/test_verifier.py::test_,malformed_answers_are_refused unaligned_answers_pass \
		fuzzed_answers_raise_only_audit_errors)
CORE_COUNT := $(shell nproc)
# A test with real nodes runs up to 15 processes, whose timeouts expire on starved cores.
SLOW_WORKER_COUNT := $(shell echo $$(( ($(CORE_COUNT) + 1) / 2 )))
PYTEST = "$(BIN)/pytest" --dist=loadgroup --no-loadscope-reorder --durations=10 $(PYTEST_ARGUMENTS)

export PATH := $(BIN):$(PATH):$(CURDIR)/.tools/bin
export XDG_CACHE_HOME := $(CURDIR)/.tools/cache
# Each node starts several Python processes, which would otherwise compile the package again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: setup demo test test-all test-slow test-sanitized lint etcd clean

setup: .venv/development.stamp etcd

demo: .venv/runtime.stamp
	"$(BIN)/coframe" demo

test: setup lint
	$(PYTEST) --numprocesses=$(CORE_COUNT) --maxprocesses=24 -m 'not slow'

test-all: test test-slow

test-slow: setup test-sanitized
	$(PYTEST) --numprocesses=$(SLOW_WORKER_COUNT) -m slow

# The C code that reads what sites and other nodes send, under AddressSanitizer and UndefinedBehaviorSanitizer.
test-sanitized: .venv/development.stamp
	scripts/test-with-sanitizers.sh .tools/sanitized --quiet --numprocesses=$(CORE_COUNT) --maxprocesses=8 $(DECODER_TESTS)

lint: .venv/development.stamp
	"$(BIN)/ruff" check .
	"$(BIN)/ruff" format --check .
	"$(BIN)/mypy"
	"$(BIN)/lint-imports"

etcd:
	@command -v etcd >/dev/null || scripts/install-etcd.sh .tools

clean:
	rm -rf .venv .tools build dist src/*.egg-info src/coframe/*/*.so

.venv/bin/pip:
	$(PYTHON) -m venv .venv

.venv/runtime.stamp: pyproject.toml setup.py $(NATIVE_SOURCES) | .venv/bin/pip
	"$(BIN)/pip" install --quiet --disable-pip-version-check --editable .
	@touch $@

.venv/development.stamp: pyproject.toml setup.py $(NATIVE_SOURCES) | .venv/bin/pip
	"$(BIN)/pip" install --quiet --disable-pip-version-check --editable '.[dev]'
	@touch $@ .venv/runtime.stamp
