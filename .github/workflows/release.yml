# Builds and tests the wheel. A tag such as v0.1.0 also publishes it.
name: Release

on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

jobs:
  build:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v6
      - uses: actions/setup-python@v6
        with:
          python-version: "3.11"
      - run: rustup toolchain install 1.95 --profile minimal && rustup default 1.95
      - run: make dist
      - name: The tag names this version
        if: github.ref_type == 'tag'
        run: test -f "dist/ebbtide-${GITHUB_REF_NAME#v}.tar.gz"
      - uses: actions/upload-artifact@v5
        with:
          name: dist
          path: dist

  test:
    needs: build
    runs-on: ubuntu-24.04
    strategy:
      matrix:
        include:
          - { python: "3.11", rust: "1.89" } # the oldest of each
          - { python: "3.13", rust: stable }
    steps:
      - uses: actions/checkout@v6
      - uses: actions/setup-python@v6
        with:
          python-version: ${{ matrix.python }}
      - run: rustup toolchain install ${{ matrix.rust }} --profile minimal && rustup default ${{ matrix.rust }}
      - uses: actions/download-artifact@v6
        with:
          name: dist
          path: dist
      - name: Test the installed wheel
        run: |
          python -m venv "$RUNNER_TEMP/env"
          "$RUNNER_TEMP/env/bin/pip" install "$(echo dist/*.whl)[dev]"
          "$RUNNER_TEMP/env/bin/pytest" --numprocesses auto \
            tests/test_readme.py tests/test_accuracy.py tests/test_determinism.py \
            tests/test_programs.py python/tests/test_manual.py

  publish:
    if: github.ref_type == 'tag'
    needs: test
    runs-on: ubuntu-24.04
    environment: release
    permissions:
      contents: write
      id-token: write # PyPI trusts this workflow, so no token is stored
    steps:
      - uses: actions/download-artifact@v6
        with:
          name: dist
          path: dist
      - uses: pypa/gh-action-pypi-publish@release/v1
      - name: Publish the command alone too, for nodes
        env:
          GH_TOKEN: ${{ github.token }}
          GH_REPO: ${{ github.repository }}
        run: |
          unzip -j dist/*.whl '*/scripts/ebbtide'
          gh release create "$GITHUB_REF_NAME" --verify-tag --generate-notes ebbtide dist/*.whl dist/*.tar.gz
