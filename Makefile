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

export PATH := $(BIN):$(PATH):$(CURDIR)/.tools/bin
export XDG_CACHE_HOME := $(CURDIR)/.tools/cache
# Each node starts several Python processes, which would otherwise compile the package again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: setup demo test test-sanitized lint etcd clean

setup: .venv/development.stamp etcd

demo: .venv/runtime.stamp
	"$(BIN)/coframe" demo

test: setup lint test-sanitized
	"$(BIN)/pytest" --numprocesses=$(shell nproc) --maxprocesses=8 --dist=loadgroup --no-loadscope-reorder --durations=10 $(PYTEST_ARGUMENTS)

# The C code that reads what sites and other nodes send, under AddressSanitizer and UndefinedBehaviorSanitizer.
test-sanitized: .venv/development.stamp
	scripts/test-with-sanitizers.sh .tools/sanitized --quiet --numprocesses=$(shell nproc) --maxprocesses=4 $(DECODER_TESTS)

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
