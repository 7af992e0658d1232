# Shared terms, and state outside the trace

## The problem

The misfit is the sum of what all ranks add, and a term that they hold alike should count once. The
first rule compared the ranks' fingerprints, and guessed the rest from divisors and tile shapes. It
was silently wrong for `k * len(my_cells)` with equal parts, for `total * (1 / size)` on two ranks,
and for a prior inside `concatenate` or a running total. The manual listed these, which helps nobody
who has not read that page.

## Options

They were weighed by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| More patterns | One trace cannot tell `k * 4` from `k * len(my_cells)`, so no pattern is sound |
| Every term says whether it is shared | Sound, but `add_misfit(comm.sum(x))` and a plain prior must work as written |
| Make `comm.size` a tainted integer | The taint is lost in NumPy, in `len` and in all of Rust |
| Run on one rank too, and compare numbers | That is `ebbtide check`. It costs a serial run, and the model may not fit |
| Trace on one rank too, and compare fingerprints | Chosen. It costs one more trace, and only if two ranks add something alike |

A term is taken apart into a weighted sum. A part that several ranks add counts once if each gives
it the weight that one rank does, and on all of them if their weights add up to that. The second
test does not hold for collectives: `total / size` and a mean over ranks trace alike. Shared values
that cannot be taken out are found by walking back from the term, and are refused.

## What failed

- Hashing weights, as the first rule did. As numbers they can be added, which accepts
  `k * len(my_cells)` and `prior / size` instead of refusing them.
- Taking whatever met a rank's own array for its own. A residual divided by a plain vector of errors
  then hid its prior, so the rows of a `concatenate` are now followed through any elementwise step.
- Taking a rank's plain numbers for its own. The random test found a constant that counted twice.
- Treating a loop's state as shared because it starts alike. That refused teams that start from one
  field with different parameters.
- Looking only at what `add_misfit` is given. A list of 96 terms, tried on 1 to 12 ranks by the
  author of the rule, showed priors inside `comm.sum` and `gather`, halos, a mesh's elements, dropped
  land, and teams that each hold all the data. These are refused now.
- Looking into every sum that reaches the misfit. That refused models in which a mean over the ranks
  drives the next step, so sums that feed back are left alone.

## What is taken as written

A broadcast made by hand from sends, slices that overlap, a nonlinear function of a rank's subtotal,
and a mesh's elements weighed by a plain array that has zeros. Each depends on the rank count in MPI
too, and `ebbtide check` finds them. An ensemble with a member on each rank has no one-rank answer;
where its members add `own + shared`, it must say `own=True`.

## State outside the trace

A body is traced once, so a Python counter stands still. Comparing the numbers that the body itself
names missed any function that it calls.

| Check | Misses |
|---|---|
| Trace the body twice, and compare | `calls > 100`, whose first two values act alike |
| Compare all that the body can reach, before and after | The clock, a fresh generator, state in C |

So both are done. The objects are compared round the second call, which lets a cache fill in the
first. Only the first rank to go through a set of lines is checked, so the cost does not grow with
the rank count. Checking rank 0 alone would miss a counter in the gauges' branch. The first version
took a loop's test and its body for the same when they shared a line, and compared values by their
numbers, which a nested loop's own second call had shifted.
