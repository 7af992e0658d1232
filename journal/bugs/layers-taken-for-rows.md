# A block took a model's layers for the grid's rows

**Found by** an independent test of blocks.

**Seen.** A model with 30 layers on 24 x 80 cells had a wrong misfit and gradient, and was called proved. With 29 or 31 layers it was right.
So was an array of 66 x 76 x 10 that every rank held whole, beside a grid of 60 x 70.

**Cause.** An array was a field if its last two extents were the frame's. The lift chose a frame that no traced array ended in, but `arrange`
later turned axes and made new shapes. A block then cut the coast and the margin out of the wrong plane.

**Fix.** `Type::is_field` says so, and `ir/src/fields.rs` has the rules, which the builder infers and the verifier checks. `arrange` keeps the grid's
axes in place. The kernels, the runtime and the hoisting of windows ask the type, and the lift no longer avoids any shape.
See [the options](../fields-in-types.md).

**Tests.** `python/tests/test_block_axes.py`, of which three cases failed before, `test_extents_that_coincide_mislead_no_block`, which did not,
and `no_instruction_may_mistake_the_grids_axes`.

**Cost.** A new version of the program's format. A program of 0.3.0 is marked by its shapes when it is read, which is sound, since it has not
been arranged. No time was measured.

**Wrong guesses.** That only the adjoint and the tangent would lose the mark. Two windows in the compiler and a broadcast in the lift lost it too,
and the new rules named each of them.
