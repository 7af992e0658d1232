# One wheel, and the compiler that it needs

`pip install` gave only the library, which could run nothing, since the command is also the node and
its workers. Times here are from a busy 32-core machine, with a load average of 70 to 150.

## Putting the command in the wheel

maturin packs a library or a binary, not both.

| Option | Outcome |
|---|---|
| A console script that calls into the library | Not built. Every node and worker would need Python. |
| setuptools-rust, which packs both | Not built. It would replace `maturin develop` too, or be a second build tool. |
| maturin twice, first with `--bindings bin` | Failed: it refuses a project that has console scripts. It also built with other features than the workspace's, so 16 crates were compiled again (63 s). |
| A small build backend: cargo builds the command, and maturin takes it as a script | Chosen. From a development build it compiles nothing, and packs in 6 s. `make install` does not use it. |

A release is linked by Zig against glibc 2.17, since clusters run old systems, and that needs no
container. `memcpy` and its kin still come from the machine's glibc. The wheel is 13 MB. Its command ran
a three-node cluster on glibc 2.17, with nothing else on the `PATH`.

## Finding each other

The command used to start the `python` beside it, or else `python3`, and the library looked in its
Python's scripts folder. After `pip install --user` neither is there, and the `PATH` may lead to another
version. The installer alone knows both places. So the command starts a console script, whose first line
the installer wrote, and the library reads the installer's record of where that script went.

## The compiler

The Rust project publishes no `rustc` for pip.

| Option | Outcome |
|---|---|
| Put the official one in the wheel | Only measured. The least of it (driver, LLVM, linker and `core`) is 138 MB stripped and compressed: eleven times the wheel, and past PyPI's usual limit of 100 MB. |
| Download one at the first job | Not built. Compute nodes often have no network, and a job should not install software. |
| Fall back to the interpreter | Not built. A job would be many times slower, with no error. |
| Use the one that is there, say how to get one, and let conda get it | Chosen. |

| Compiler | Has `rust-lld` | Kernels against the interpreter, at all three widths |
|---|---|---|
| rustup's 1.95 | yes | same bits |
| conda-forge's 1.89 | yes | same bits |
| conda-forge's 1.88 | yes | do not build: AVX-512 intrinsics are unstable |
| Debian 12's `rustc-web` 1.96 | no | same bits, linked by `cc` |

Kernels were always linked by `rust-lld`, which Debian's lacks. Now it is used where it exists, because
it needs no C compiler.

Reading the source suggested that 1.89 would do. That was wrong: one call of `cold_path` needed 1.95. An
empty `#[cold]` function in its place gives the main job's kernels the same instructions. The release
workflow tests with 1.89, so that this does not creep back.

## One compiler for a cluster

A job's lead compiles for the rest, but any node may lead, so a node with no compiler failed whichever
jobs it led. Refusing to start such a node would ask for a compiler on every machine. Avoiding it, as a
job avoids a full disk, would shrink jobs to the machines that have one. So the lead hands the preparation
to a node that has one. It tries itself first, since looking for a compiler starts two processes and most
nodes have one. The price is that a node with none differentiates the job once in vain.
