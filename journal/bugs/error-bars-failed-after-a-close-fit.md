# Error bars failed after a close fit

**Found by** an independent test of products.

**How it showed.** After a twin experiment on four ranks, `posterior`, `gauss_newton` and `hvp`
failed with "the misfit changes with the rank count".

**Cause.** Their misfit is a tangent that is only the rounding of the residuals, and it was held
against its own size.

**Fix.** The reference works out how large the terms of those residuals are. It is described in
[one-rank-is-the-reference.md](../one-rank-is-the-reference.md).

**Test.** `test_products_pass_where_a_tangent_is_only_rounding`.

**Cost.** The reference does up to twelve more operations for each term. That was not timed.
