# The tangent of a conserved total failed `jvp`

**Found by** an independent test of products.

**How it showed.** A model recorded its total heat by `allreduce(own.sum())`, and `jvp` said that
its tangent changed with the rank count.

**Cause.** An output had no allowance for rounding.

**Fix.** It has that of its own terms, by the same judgement as the misfit. It is described in
[one-rank-is-the-reference.md](../one-rank-is-the-reference.md).

**Test.** `test_products_pass_where_a_tangent_is_only_rounding` and
`test_an_output_that_is_only_rounding_passes_and_hides_no_mistake`.

**Cost.** The reference writes a second array for each output.
