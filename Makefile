# Everything is built with one profile and one set of features, so that the command, the Python
# package and the tests share what has been compiled.

PYTHON ?= python3
BIN := .venv/bin
WORKSPACE := --release --workspace
TARGET := $(or $(CARGO_TARGET_DIR),target)
PYTEST := $(BIN)/pytest --numprocesses auto --maxprocesses 16 --dist worksteal
PROJECT := import tomllib; project = tomllib.load(open("pyproject.toml", "rb"))["project"]
NEEDED = $(BIN)/python -c '$(PROJECT); print(*project["dependencies"], sep="\n")'
TOOLS = $(BIN)/python -c '$(PROJECT); print(*project["optional-dependencies"]["dev"], sep="\n")'
export MATURIN_NO_MISSING_BUILD_BACKEND_WARNING := 1

.PHONY: install dev command demo test test-needs test-known soak quick lint lint-rust lint-python bench dist clean

# Each process of pytest would get a thread for each core from NumPy, and those spin while they wait.
test test-known quick: export OPENBLAS_NUM_THREADS := 2
test test-known quick: export OMP_NUM_THREADS := 2

# Two installations into one environment must not run at once.
install: command $(BIN)/maturin | $(if $(filter-out install dev demo,$(MAKECMDGOALS)),.venv/tools)
	PIP_QUIET=1 VIRTUAL_ENV=$(CURDIR)/.venv $(BIN)/maturin develop --release
	install $(TARGET)/release/ebbtide $(BIN)/ebbtide

# It needs no Python, so `make --jobs` installs the packages meanwhile.
command:
	cargo build $(WORKSPACE) --bin ebbtide

# For daily work. Its code may be slower, so time only what `make install` builds.
dev: export CARGO_INCREMENTAL := 1
dev: install

demo: install
	$(BIN)/ebbtide demo

# `make test SUITES="command python" ARGS="--only faults"` runs a part. See docs/testing.md.
SUITES := lint rust command python oldest large
test: test-needs
	$(BIN)/python tests/gate $(SUITES) $(ARGS)

test-needs: .venv/tools .venv/oldest install

# More seeds for the random programs than `make test` has time for.
soak:
	EBBTIDE_SEEDS=364..764 cargo test $(WORKSPACE) --test random_programs -- --exact compiled

# Every script that shows a known issue, the slow ones too. Some mount small disks with `unshare`.
test-known: .venv/tools install
	EBBTIDE_ALL_KNOWN=1 $(BIN)/pytest --numprocesses 4 --dist worksteal tests/test_known_issues.py

# The modelling interface and each crate's own tests, without whole clusters or random programs.
quick: .venv/tools install
	cargo test $(WORKSPACE) --lib
	$(PYTEST) python/tests -m "not slow"

lint: lint-rust lint-python

# With a folder of its own, since cargo locks it, and the tests are built meanwhile.
lint-rust:
	cargo fmt --check
	cargo clippy $(WORKSPACE) --all-targets --target-dir $(TARGET)/lint -- -D warnings

lint-python: .venv/tools
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy

bench: .venv/tools install
	$(BIN)/python -m bench.sweeps.run $(ARGS)

# The wheel is built from the sdist, which proves that whole. Zig links it against an old glibc.
dist: $(BIN)/maturin
	$(BIN)/pip install --quiet auditwheel build cargo-zigbuild ziglang
	rm -rf dist
	PATH="$(CURDIR)/$(BIN):$$PATH" RUSTFLAGS="--remap-path-prefix=$${CARGO_HOME:-$$HOME/.cargo}=cargo" \
		python -m build --no-isolation --config-setting glibc=2.17
	$(BIN)/auditwheel show dist/*.whl

clean:
	cargo clean
	rm -rf .venv dist out

$(BIN)/maturin:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet maturin

.venv/tools: pyproject.toml | $(BIN)/maturin
	{ $(NEEDED); $(TOOLS); } | $(BIN)/pip install --quiet --requirement /dev/stdin
	touch $@

.venv/oldest: pyproject.toml | $(BIN)/maturin
	rm -rf $@ $@.new
	$(BIN)/pip install --quiet --no-warn-conflicts --target $@.new $$($(NEEDED) | sed 's/>=/==/')
	mv $@.new $@
