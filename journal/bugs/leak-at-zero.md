# A leak of zero got a wrong slope

**How it showed.** `conjugate_gradient` gave a wrong slope for `leak` in `L + leak * area` at 0, where `L` is singular. So did 282d52d. **Found by** a tester of [the fix for rigid lids](rigid-lid-has-no-gradient.md).

**Cause.** For any other leak the solution's level is `(1 . db - 1 . dA x) / (1 . dA 1)`. That is not linear in the change `dA`, so no gradient can hold it for all inputs at once. The job has to fail where `dA 1` is not zero.

**What failed.** We tried a NaN as the cotangent of the level's image. It failed the leak, but also two right matrices: one whose diagonal is the sum of its neighbours, and one with a closed face beside a halo of zeros.
`d * p - k * left - k * right` has the same numbers whether `d` is `2 * k` or `2 * k + leak`, and a NaN cannot cancel.

**Fix.** `leaks.rs` works out `dA 1` forwards, for each input that meets the matrix only by arithmetic within each cell, so the terms of `k` do cancel. If the matrix is singular and they do not, that input alone gets NaN.
One number that leaks evenly keeps its slope, since the level then drops out.

**What the fix broke.** A tester of the fix found three right gradients that it failed, with an error that blamed a division by zero. The error now names a leak too.

- A rigid lid kept its diagonal in the state, and divided the neighbours by `dx**2` in the step. Only half of the terms of `dx` were seen, so they looked like a leak. An input is now left out if the part of the
  state that the matrix reads starts from it. We did not leave out every input of such a matrix, since a true leak beside a changing depth would get its wrong slope again.
- An even leak was not excused as `q[1]`, or with the shape `(1,)`. Each element that is read by itself now counts as one number, with its own weight, so two leaks that are even only together still fail.
  All such numbers share one sum, so one that leaks unevenly fails the even ones too.
- A term `1e-14 * h / dx * p` still fails the gradient for `dx`. The solve cannot tell it from a leak in small units, whose slope would be wrong, so no limit on its size was set.

A fourth showed while we tried the neighbours of those. A step was refused as not the same when called again, if its matrix used `sendrecv` and it later sent something that was made from the matrix's input.
The second call saw the first one's later sends, and left that input out. It now passes over them.

**Left open.** A leak is not followed from one cell to another, nor through a branch, a loop's state or another solve. Nor is it if the same input also reaches the matrix in such a way. That needs a tangent of the whole model,
messages included. Nor is a singular basin seen beside a regular one. These still get a wrong slope. A right matrix is still refused if some of an input's terms come from a state that only a step makes from it, since the rest of the step is not yet traced.

**Tests.** `python/tests/test_projection.py`.

**Cost.** Each adjoint solve has one more sum over the ranks, and two tangents of that arithmetic for each such input, or four if it is read as single numbers. It was not timed.

**Since then.** A singular matrix [is declared](../singular-matrices.md), and this fix is gone.
