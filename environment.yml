# `conda env create --file environment.yml` gets Python and Rust, and builds Ebbtide with them.
name: ebbtide
channels: [conda-forge, nodefaults]
dependencies:
  - python>=3.11
  - rust>=1.95
  - c-compiler
  - pip
  - pip: ["."]
