# A compiler that can be changed

## The problem

Adding `Op::Fma` raised one compile error, in the text form, and activity analysis would have given
it no derivative without a word. An elementwise operation was spread over 13 files. There were three
tables of costs, which disagreed. The order of the passes was split between `differentiate` and the
planner, and only their end was verified.

## One definition

`ir/src/elementwise` has an entry for each operation. Three things stood in the way of that.

- The interpreter's loops must be compiled for each function, to vectorise. An entry therefore holds
  the whole loop as a function pointer, and not the scalar function. No macro was needed.
- Derivatives write instructions, and the emitter lives in `adjoint`, which depends on `ir`. They
  are written against a small trait, `ChainRule`, that `adjoint` implements.
- Vector code differs by processor, so an entry only names its function in the preludes. A test
  compiles every operation for every width, so a missing function fails there.

Cotangent terms are added in the order of their values' numbers, so a rule that wrote the same
instructions in another order could change a gradient's bits. After the move, the printed sweeps of
1,500 random programs were the same byte for byte.

The one table of costs takes, in additions, 80 for `pow` and `atan2` (it was 80, 80 and 120 in the
planner, the scheduler and the cutter), 40 for `mod` (12, 80 and 40) and 12 for a gather (0, 1 and
12). The rest agreed. We did not time models that use these.

## Exhaustive matches

Families of operations are macros that expand to patterns, so a match stays short and has no `_`.
We added `Op::Fma` to the enum and to its family, and stubbed each error until the runtime compiled.
There were 12: the text form, typing, the interpreter, range checks, cost, activity, the transpose,
kinks, whether it can fail, the simplifier, whether it fuses, and the kernel's graph. Matches that
look for a few operations and are safe in ignoring the others, such as the proof that a value is
positive, keep their `_`.

## Where the simplifier goes

The obvious place is in the emitter, before differentiation. By reading the rules we saw that it
would change gradients: `y = x * 1` sums the terms for `y` before it adds them to those for `x`, and
without `y` they are one list. So it runs on the sweeps, where only values matter. It still costs
something there: what a step keeps for its adjoint has been chosen by then. A new numerics version
could move it forward. `x * 1` would quieten a signalling NaN, and the bits have never promised a
NaN's payload.

## The time to prepare

The first list ran each pass over all ranks before the next. Planning 512 ranks of the coastal model
on one thread then took 7 to 14% more processor time than before. Passes that need only one rank now
follow each other on it, and the definitions are inlined where they are read. The medians of eight
runs side by side were 6.8 s (6.4 to 8.2) against the release's 7.0 s (6.3 to 7.4). The machine was
heavily loaded, so this shows only that no large difference is left.

## What stayed

`grid/deferred.rs` groups steps while the model is traced. It needs the tile, the halo and which
`select`s stand for exchanges, and a saved program holds none of them. It can become a pass once an
exchange is an operation, which means a new program format.

## Tests for the rings

We put back each of the two faults in [the rings](kernel-scheduling.md#zeros-that-were-not-yet-there),
and ran batches of 24 seeds. The table gives the batches that failed.

| Generator | First fault | Second fault |
|---|---|---|
| `chain`, which we had | 1 of 1 | 1 of 4 |
| `steps`, a model's real adjoint | 1 of 1 | 1 of 4 |
| `fan`, with quotients | 1 of 4 | 0 of 4 |
| `fan`, with solves | 3 of 4 | 3 of 4 |
| `fan`, with solves read at their corners | 7 of 8 | 7 of 8 |

So the usual seeds caught the second fault only by luck. It needs two rings of unlike sizes in one
stage, and a read past the end of the newest row, and `fan` is written to have them. With quotients
the scheduler probably stored their common factor instead. The last form is the one that we kept,
and its usual seeds catch both faults.

## Rules for writing a pass

The first four passes serve models in any layout, and keep every forward bit. They look only at the
rank's own program, so a gradient's bits still depend on the program and the rank count alone.
`crates/compiler/tests/layouts.rs` compares random models with the same steps written out.

`simplify` removes `x * 1`, `x / 1`, `x - 0`, `x + -0`, `-(-x)`, a `where` whose condition is one
constant or whose sides are the same, and views that give back their whole argument, such as
`x.T.T`. Work that only the unchosen side needed goes too, with any error that it would have raised.
`x + 0` stays, because it turns -0 into +0. A rewrite that comes before `differentiate` can change
the order in which a gradient is added up, even if it keeps every forward bit.

A `match` that must be right for every operation has no `_` arm. One that looks for a few
operations, and is safe in ignoring the rest, may have one.

`cost.rs` is the one table of what arithmetic costs, for the planner and for kernels alike.
