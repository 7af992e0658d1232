# Everything is built with one profile and one set of features, so that the command, the Python
# package and the tests share what has been compiled.

PYTHON ?= python3
BIN := .venv/bin
WORKSPACE := --release --workspace
DEVELOP := PIP_QUIET=1 VIRTUAL_ENV=$(CURDIR)/.venv $(BIN)/maturin develop --release
export MATURIN_NO_MISSING_BUILD_BACKEND_WARNING := 1

.PHONY: install demo test lint bench dist clean

install: $(BIN)/maturin
	$(DEVELOP)
	cargo build $(WORKSPACE) --bin ebbtide
	install $${CARGO_TARGET_DIR:-target}/release/ebbtide $(BIN)/ebbtide

demo: install
	$(BIN)/ebbtide demo

test: .venv/tools install
	cargo test $(WORKSPACE) --no-fail-fast
	$(BIN)/pytest --numprocesses auto --maxprocesses 8 --dist worksteal

lint: .venv/tools
	cargo fmt --check
	cargo clippy $(WORKSPACE) --all-targets -- -D warnings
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
