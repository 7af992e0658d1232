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
