# The cluster's crates, and one path for each request

At ecb15ab one crate held the client, the result's format, the controllers, the node, the worker, HTTP and
the maps. Twenty-six of its files were in one circle of imports, and every change rebuilt all of them.

## The split

Folders alone would have let the circle grow back, so each part is a crate, and Cargo refuses a circle.

| Crate | Lines, without its test files | A change also rebuilds |
|---|---|---|
| `protocol` | 2,000 | all of these |
| `controller` | 6,000 | `node`, `gateway`, `cluster` |
| `worker` | 1,000 | `node`, `gateway`, `cluster` |
| `node` | 3,100 | `gateway`, `cluster` |
| `gateway` | 700 | `cluster` |
| `cluster` | 1,000 | none |
| `client` | 700 | none |

`ebbtide` and the Python extension are rebuilt after any of them, because the library and the command are one
package. Parting those would change how the command is built and installed, and was not tried. Rebuilds
were not timed, since the machine was loaded.

Three knots held the circle together.

- **The controllers called their node**, for Raft's messages and for the archive in the store. They now name what they
  need in the trait `Environment`. The node maps their three requests onto its own, so the wire is as it was.
- **One list named every stored type**, and so imported everything. The client needs the same schema for a
  result. The schema is now in `protocol`, each crate lists its own roots, and one test in `node` audits them all.
  `Stored` takes the listing crate as a parameter, since Rust would not otherwise let a crate store a plain map. A schema
  for each crate would have given the released format three versions where it has one.
- **The client started nodes** through the node's folder, which also opened the Raft log. The locks are now in
  `protocol::local`, and what a node keeps there is in `cluster`.

`runtime::BUILD` hashes every crate that its script does not list, so the new ones had to be listed.

## Names

Stored types and fields keep their old names in the schema through `serde(rename)`. The variants of requests and
commands are labels of metrics, so those stayed too, `Pardon` among them. `Job` is left to the ledger's record and
Python's handle, which are one thing seen from two sides.

## Time-outs

Over a hundred are in `protocol/src/timeouts.rs`, with 22 chains of orderings that the compiler checks. The move changed no value.
Every ordering that a comment had claimed was true. The tightest is that a node which waits for a leader and then
plans a submission may take 18 s of the 20 s that its client allows. The store's five stay in the store, which is under
`protocol`. Short naps in polling loops stay where they are.

## The gateway

For a form or an `.npz`, the gateway ran the command with the user's token, and that called the same node over TLS.
Converting inside the node would be simplest, but a stranger's archive could then exhaust the node's memory. So there
is still a process, which only converts. It sends the uploads through a pipe, since a second copy on the disk would fail on a
disk that is nearly full. Errors no longer pass through the library's kinds, which had turned a full disk's 507 into 422.

## Options and writers

Python spelt its keywords as flags for the command's parser, and `ebbtide calibrate` parsed its line again to spell
keywords, so an option made the trip twice. Each now fills in `Options` itself. A struct literal does so for Python, so a new
option cannot be forgotten there. JSON would have been shorter, but it has no infinity, and its errors name no keyword.

The two writers differed in three ways. The command's `.npz` had no `axes` and no units for the misfit, and it replaced a link whose target
did not exist. The one that remains is in Rust, so that the command needs no Python, and it does what Python's did. A test
compares the entries of the two files byte for byte. NetCDF and Zarr are still xarray's to encode, but the same code puts them in place.

## A small gradient on a warm cluster

The aim is 0.3 s for `ebbtide gradient coastal A.npz --ranks 1 --cluster DIR --fresh --out FILE`, with case A of
`bench/cases.py`. On an idle machine its sweeps have taken 0.11 to 0.16 s, and the cluster 0.04 s. The rest is starting Python, of which
the trace itself is a fifth. The machine was at a load average of 70 to 170, so the work was guided by
processor time, and by Valgrind's count of instructions with one BLAS thread.

| Change | Measured | Kept |
|---|---|---|
| OpenBLAS's idle threads sleep at once | They were 68% of all samples, 0.9 s of processor time | yes |
| One BLAS thread in place of that | 161 ms against 187 to import NumPy. It could change a model's constants. | no |
| Freezing the collector after the imports | Python: 334 to 281 ms | yes |
| And stopping it during them, from a launcher outside the package | 261 ms | yes |
| Leaving with `os._exit` | 12 million instructions more. A model's files would not be flushed. | no |
| No `numpy.ma`, and no `repr` of the random generator's state | With the collector's changes, 737 to 621 million instructions | yes |
| Importing calibration, jobs and profiling only when used | 621 to 595 million | no |
| Resuming TLS sessions over a job's five requests | Samples in the curve's multiplication: 132 to 62, from one run each | yes |

Keeping one connection would save more than resuming does, but a client would then wait 20 s on a node that has gone silent, where it now
dials the next after 0.15 s. I expected to find a polling sleep in the client, and there was none.

The three builds took turns for 11 runs, at a load average of about 70. These are seconds: the least, the median and the
most. Processor time is the command's and Python's, not the cluster's.

| | The wait | Outside the sweeps | Processor time |
|---|---|---|---|
| ecb15ab | 0.58, 0.61, 0.72 | 0.39, 0.44, 0.49 | 1.69, 2.31, 2.41 |
| afadcd6 | 0.56, 0.63, 0.86 | 0.39, 0.47, 0.56 | 1.74, 2.15, 2.35 |
| With these changes, and the cluster's crates at `opt-level = 1` | 0.43, 0.54, 0.75 | 0.25, 0.30, 0.41 | 0.22, 0.26, 0.30 |

**This does not show that the aim is met.** It has yet to be timed on an idle machine. Of the 621 million instructions, 338 are Python and NumPy
alone, and ecb15ab took 638, with fewer checks. Only a trace that is kept between commands would remove that part.
