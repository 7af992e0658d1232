# Three ordinary products were refused

**Found by** an independent test of solvers and products.

**How it showed.** `ebbtide vjp` refused the file that `ebbtide jvp` had saved, if the latitude fell or the file was an `.npz`. An `allreduce` of 600,000 numbers had a gradient and no tangent.

**Cause.** A saved file renames an output's axes to set them apart, and an `.npz` holds the coordinates as arrays. A sum carried its tangents with it, which doubled its totals.

**Fix.** The saved names are undone. An array that equals a coordinate of the inputs is passed over, and one that differs is still refused, since its cells may be others. A blocking sum that would pass the limit becomes two.

**Test.** `test_saved_tangents_serve_as_weights` and `test_a_sum_near_the_limit_on_totals_has_every_product`.

**Cost.** None for a product that ran before.

**Limits.** A message, a non-blocking sum and an extreme still carry their tangents with them, since one request must stand for both.
