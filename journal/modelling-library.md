# The modelling library

These were settled by reasoning and tests, not by timing.

## Handles and errors

A Rust model should read like its formulas, and the Python package must bind the same code.

| Option | Why not, or why |
|---|---|
| Every operator returns a `Result` | `a + b * c` would need a `?` for each operator |
| Handles that hold their trace, and a poisoned handle after an error | Not `Copy`, so formulas fill with `&` and `clone`; a poisoned array has no true shape, so the model's own code panics on it |
| `Copy` handles, a thread-local trace, and errors that unwind | Chosen. Library code has no `?`, and a binding turns the unwinding into an exception in one place, `attempt` |

The price is that models need `panic = "unwind"`. A handle carries its trace's serial number, so
one kept from another rank is an error.

## Collectives

They are made of sends, receives and exact sums, so no transpose is written for them. Whole-number
arithmetic on known scalars is done while tracing, so one broadcast serves known and traced roots,
and a known root leaves only the messages that happen.

A tree cannot serve the non-blocking forms. Forwarding at the start blocks there; forwarding at the
`wait` deadlocks a program in which the root waits and then sends to a forwarder that has not waited
yet. So they send directly, at O(P) messages, except for sums, which the engine carries by itself.
For the same reason `barrier` is a tree of empty messages and not a sum, which may be deferred.

A request that is carried in a loop's state must share its context with the one that replaces it.
So all like non-blocking calls share one. At first, a test in which ranks wait for two sums in
different orders got a wrong gradient with a right misfit: adjoint sums matched in the order of the
waits. A pass that united only the sums that replace each other mended that. It was removed once
adjoint sums matched in the order of the forward starts, which is the same on all ranks.

`split` needs the other ranks' colours while tracing. A thread for each rank would have to hand
Python's lock between thousands of threads. Instead a rank that lacks an answer stops, and is traced
again when the others have given theirs: one more partial trace for each `split`.

## Terms that every rank adds

A flag on each value, set by collectives and cleared by local data, is not enough: `sum * rank` has
only shared ingredients. So values get fingerprints, hashes of how they are computed, which are
compared across ranks once all are traced. A loop's body is hashed as many times as the largest
state has parts, the same count on every rank, since rank 0 often carries more than the others.

Looking inside `own + prior` needs each part's factor in the key as well. Without it the `sum` in
`sum * weight_of_this_rank` looks shared, and would be dropped.

What is done with equal fingerprints is in [shared-terms.md](shared-terms.md).

## Tiles

Tiles are any rectangles, and halo strips are found by intersecting them. One routine then covers
prime rank counts (bands with unequal numbers of tiles), halos wider than a tile, periodic images and
dropped land. With 509 ranks on 1024 x 1024 cells no tile has 2,400 cells, against a mean of 2,060;
a regular layout would have strips 2 or 3 cells high.
