# Everything is built with one profile and one set of features, so that the command, the Python
# package and the tests share what has been compiled.

PYTHON ?= python3
BIN := .venv/bin
WORKSPACE := --release --workspace
TARGET := $(or $(CARGO_TARGET_DIR),target)
PYTEST := $(BIN)/pytest --numprocesses auto --maxprocesses 16 --dist worksteal
DEVELOP := PIP_QUIET=1 VIRTUAL_ENV=$(CURDIR)/.venv $(BIN)/maturin develop --release
export MATURIN_NO_MISSING_BUILD_BACKEND_WARNING := 1

.PHONY: install demo quick lint lint-rust lint-python bench dist clean
.PHONY: test test-build test-longest test-faults test-command test-rust test-python test-oldest test-large test-known

# Each process of pytest would get a thread for each core from NumPy, and those spin while they wait.
test-%: export OPENBLAS_NUM_THREADS := 2
test-%: export OMP_NUM_THREADS := 2

# Two installations into one environment must not run at once.
install: $(BIN)/maturin | $(if $(filter-out install demo,$(MAKECMDGOALS)),.venv/tools)
	$(DEVELOP)
	cargo build $(WORKSPACE) --bin ebbtide
	install $(TARGET)/release/ebbtide $(BIN)/ebbtide

demo: install
	$(BIN)/ebbtide demo

test: test-longest test-faults test-command test-rust test-python

# `make -j test` builds everything, and then runs four rounds. A job on a cluster waits for a free
# core at every step, so beside work that only computes it would pass its test's limit on time.
ifneq ($(filter test,$(MAKECMDGOALS)),)
test-longest: | test-build
test-faults: | test-longest
test-command: | test-faults
test-rust test-python test-oldest test-large: | test-command
endif

# These follow jobs of thousands of steps through their faults. Each keeps several cores busy.
FAULT_TESTS := $(patsubst %,tests/test_%.py,block_faults damaged_snapshots faults observation_faults \
	product_commands second_starts slurm)
LONGEST := heavy_load or loses_workers_and_machines or goes_silent_as_the_first_wakes

test-longest: .venv/tools install
	$(BIN)/pytest --numprocesses 4 --dist worksteal tests -k "$(LONGEST)"

test-faults: .venv/tools install
	$(PYTEST) --maxprocesses 6 $(FAULT_TESTS) -k "not ($(LONGEST))"

test-command: .venv/tools install
	$(PYTEST) tests $(FAULT_TESTS:%=--ignore %) -k "not ($(LONGEST))"

test-build: install
	cargo test $(WORKSPACE) --no-run

test-rust: test-build
	cargo test $(WORKSPACE) --no-fail-fast

test-python: .venv/tools install
	$(PYTEST) python/tests

# The tests of users' files, with the least versions that pyproject.toml allows ahead of .venv's.
FILE_TESTS := axes_rise changing_files dates gauge_* grids_of_files layouts opening real_files \
	saving staggered stored_values ugrid valid_ranges
test-oldest: .venv/oldest install
	PYTHONPATH=$(CURDIR)/.venv/oldest $(BIN)/pytest --numprocesses 4 --dist worksteal \
		$(FILE_TESTS:%=python/tests/test_%.py)

# The tests of inputs, results, products and calibration, with every input streamed and every result
# left on disk, however small, and the random models with the engine's thresholds of size near zero.
# The few that take longest are left out.
SIZE_TESTS := awkward_arrays calibration changing_files dates events failed_outputs jax layouts \
	objective_inputs one_version opening posterior products saving stored_values torch valid_ranges
test-large: .venv/tools install
	EBBTIDE_ALL_ARE_LARGE=1 $(BIN)/pytest --numprocesses 6 --dist worksteal -m "not slow" \
		-k "not (many_readings or same_least or cut_anywhere or command_takes)" \
		$(SIZE_TESTS:%=python/tests/test_%.py)
	EBBTIDE_ALL_ARE_LARGE=1 $(BIN)/pytest --numprocesses 6 --dist worksteal \
		python/tests/test_block_programs.py python/tests/decompositions/test_planted_mistakes.py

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
	$(BIN)/python bench/run.py $(ARGS)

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
	$(DEVELOP) --extras dev
	touch $@

.venv/oldest: pyproject.toml | .venv/tools
	rm -rf $@ $@.new
	$(BIN)/pip install --quiet --no-warn-conflicts --target $@.new \
		$$(grep '^dependencies = ' $< | grep -o '"[^"]*"' | sed 's/"//g; s/>=/==/')
	mv $@.new $@
