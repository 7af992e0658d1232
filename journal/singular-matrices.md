# A singular matrix is declared

Later fixes changed [the mean of the right side](bugs/equation-with-no-solution-is-solved.md), [when noise is solved for](bugs/solver-misses-a-free-pattern.md) and [the last start's slack](bugs/solver-passes-its-tolerance.md).

**The problem.** `conjugate_gradient` guessed whether its matrix was singular, and then which inputs would make it regular. A [leak of zero](bugs/leak-at-zero.md) still got a wrong slope if it
came by a shift, an exchange, a branch or the state, or beside a regular basin. Right models failed if an input only seemed to leak, or if the [adjoint's right side was all rounding](bugs/rigid-lid-has-no-gradient.md).

**The rule.** `singular=True`, or a label for each basin, says that the level is free whatever the inputs are. The solver checks that the matrix sends the labels to zero, takes each basin's mean out of
the right side and the solution, and differentiates that equation. With no word, the gradient fails unless a field of ones has a solution. `leaks.rs` and the guess in `without_level` went.

The mean of `b` is taken out with no test of its size. The divergence of a flow that has just been projected is all rounding, so no threshold can tell a mean that is a mistake.

## The test of an undeclared matrix

| Option | Outcome |
|---|---|
| Solve roughly for ones in every adjoint | Not built alone. It needs at least the iterations that cross the domain, each with its three exact sums. It is now the fallback. |
| Add a little of the ones to the adjoint's right side | Not built. It is free, but must be above the tolerance to show, and would then be in the gradient. |
| Test only in one step | Not built. A matrix may change as cells dry, and a steady model has one solve. |
| **Flood the rows from those whose sums are positive** | Chosen. |

If no row's sum is negative, a null vector with one sign lives only on rows whose sums are zero, and on all that are joined to them. So the matrix has none if every row is joined to one with a positive sum.
With a storage term that is true at once. With fixed edges it takes one product for each cell of distance, and one sum in eight. Any doubt goes to the solve for ones.

These are gradients through three solves on 96 x 96 cells, to 1e-8 and with no preconditioner, counted by `eb.profile` against 0.2.0. A turn of the solver is three
kernels and three exact sums. A turn of the flood is one kernel, and took 8 us against about 30 us in the quietest run. The machine was too loaded for better times.

| Regular matrix | The solver's turns | Added turns | All calls of kernels | Their operations, which leave the sums out |
|---|---|---|---|---|
| A storage term | 905 | None | -0.1% | -0.1% |
| Fixed on all sides | 2,139 | 144 of the flood | +2.4% | +4.4% |
| Fixed on one side | 3,252 | 288 of the flood | +3.3% | +5.9% |
| Fixed in one corner | 3,693 | 576 of the flood | +5.8% | +10.4% |
| A leak of 1e-8 | 5,652 | 408 of the flood | +2.7% | +2.2% |
| Rows and columns scaled at random, so some sums are negative | 1,137 | 63 of the solver | +5.4% | +5.5% |

At those times the floods add 1.8, 2.4, 4.2 and 1.9%. The last case misses the aim of 5%. It took 132 turns when the solve for ones stopped by the residual's plain norm, and now stops by
that of its eighth power, since only the greatest row matters. A preconditioner shortens the solves and not the flood, so the share is then larger. That was not measured.

**What it costs.** A declared solve has five more products and two sums for each basin in each of three or four passes, forward and in reverse. Many basins are slow. That was not timed.

## Null vectors that add up to zero

A field of ones has no part in a chequerboard, so the test above passed a ring with positive neighbours, and a wide stencil under `singular=True`. Seven such cases each gave a slope for a leak of zero.

| Option | Outcome |
|---|---|
| Start the adjoint from noise | Not built. The null part stays in the solution, where nothing tells it from the rest. |
| Solve for noise in every adjoint | It must remove six digits, which costs a third of a gradient, as the last two rows below show. |
| **Solve for noise only where a slope could be wrong** | Chosen. |

Only a derivative of the matrix can be wrong, so the test is the rule of the matrix's product, and a constant matrix pays nothing. If no entry off the diagonal is positive, every null vector has one sign
in each joined group, and the flood is enough. Sixteen products of sparse noise look for such an entry. Under `singular` the solve always runs, since one label may cover several groups.

These count the calls of kernels in a gradient through three solves on 96 x 96 cells, to 1e-8.

| Matrix | Before | After | |
|---|---|---|---|
| A storage term | 2,646 | 2,694 | +1.8% |
| Fixed on all sides | 6,522 | 6,570 | +0.7% |
| Positive neighbours, with no derivative | 2,664 | 2,664 | 0 |
| Positive neighbours, with a derivative | 2,664 | 3,606 | +35% |
| Declared singular, with a derivative | 5,476 | 7,558 | +38% |

The fourth is regular, and misses the aim of 5%. No cheaper proof was found for a matrix that is known only by its products.

Both tests use noise, so they can miss. By calculation, a matrix with just one positive pair passes the first about once in a hundred, and a null vector passes the second three times in ten thousand.
The noise differs between ranks, since a wave that changes sign between equal tiles has no part in one that does not.

**Left open.** Under `singular`, the slope for an input that would make the matrix regular is that of the equation without its means.
A job in which that input has moved fails the check.

**Tests.** `python/tests/test_projection.py`.

## When the solver stops, as of 0.3.0

It stops when the true residual is `tolerance` times `b` in norm, apart from rounding. If three
restarts do not get there, it accepts 100 times that, up to 1e-3. The same must hold within a factor
of ten with each row divided by its size, so that penalties cannot hide the other rows. Each restart
for that may take `most` iterations again.

A row that reads no other unknown, as on land, need not be symmetric if its right side is zero and
has no derivative. Move any other boundary value to its neighbours' right side.
