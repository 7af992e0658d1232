# An array behind a wrapper met a flipped file mirrored

**Found by.** An independent test of the clients.

**Seen.** With a falling latitude, an array from outside the model is refused. It was not if a function for `from_jax` or `custom_gradient` held it, or if it was a tuple or one of JAX's. The misfit was 20 for 28.

**Cause.** The search of what a model holds stopped at any library's function, and knew only NumPy's and xarray's arrays, and lists.

**Fix.** It goes on to the functions that Ebbtide's wrappers close over, and to any `__wrapped__`. Tuples of floats and JAX's arrays count as arrays.

**Test.** `test_nor_one_behind_a_wrapper_or_in_another_form`.
