# One reader for every array, and one version of each

## The problem

At 1bae5f4c an input was decoded with care. A bound, a direction or `data` had a second reader,
weights a third, and JAX and PyTorch each called `asarray` first. Times became dates in three places.
Each short reader got some arrays wrong with no message.

## The paths that are left

| Job | In `python/ebbtide/files` | Serves |
|---|---|---|
| An array in memory to numbers | `arrays.as_numbers` | Inputs, observations, settings, directions, weights and new values |
| A part of a file to numbers, of one version | `Dataset.part` | Loaded inputs, streams, `eb.open` and `with_gauges` |
| Laying out by labels | `matching` | All that goes with an input or an output |
| Numbers to dates and back | `clocks` | `eb.open`, observations and the matching of times |

## One version of a stream

| Option | Why or why not |
|---|---|
| Copy a large input, as a small one is | It may be larger than memory. |
| Hash it for each job, and compare | Every product reads it all, and a change is always a refusal. |
| A new field in `Stream` | Users' Rust builds that struct from its fields. |
| **Wrap its source with the first hash** | Chosen. Later jobs name the same upload, so they get the right answer while the cluster holds it. A part that must be sent again is checked against the hash. |

A Rust `Stream` that is given to one plain job after another is still hashed for each, since its
source may be meant to change.

## Costs

These are seconds, in three runs of each, on a machine with a load of over 100 on 32 cores.

| What | 1bae5f4c | Now |
|---|---|---|
| Opening a Zarr store of 10,000 chunks | 0.01, 0.01, 0.01 | 0.58, 0.31, 0.28 |
| That, and taking a stream's version | 0.61, 0.39, 0.48 | 1.55, 2.13, 1.67 |
| The same, with one sync after another, which was dropped | | 35.8, 10.9, 18.3 |
| A later trace of a named model, with JAX loaded | 0.01, 0.01, 0.01 | 0.28, 0.28, 0.14 |
| Reading an output of 520 MiB from its file | 1.15, 0.14, 0.08 | 0.76, 0.10, 0.13 |

PyTorch's usual wheel brings its libraries for GPUs. With dask it took 79 s to install from a nearby
cache, and the environment then took 6.7 GB.
