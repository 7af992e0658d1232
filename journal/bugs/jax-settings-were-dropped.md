# A JAX function had other values or slopes than in JAX

**Found by** an independent test and a review of 0.5.0.

**How it showed.** `x.at[1:3].apply(jnp.exp)` stored zeros, and a bitwise reduction of integers gave
0 or 1. A masked array was read with its fill value. `abs` and `clamp` had other slopes at a tie,
and a custom rule in a branch that was not taken failed the job with NaN. Reading then showed that a
write to a mutable reference was dropped as dead code.

**Cause.** A primitive was known by its name alone. Its rule took any settings and any types, and a
`cond` ran all its branches.

**Fix.** A rule's signature names its settings, and a table names its types. Any other setting is
refused, unless it is `None` or is listed as a hint. Each result must have the shape and the kind of
type that JAX states. A `cond` is a `when`. A jitted function that a step holds is read as the
function that it wraps, and so is no longer refused.

**Tests.** `test_random_jax.py`, and in `test_from_jax.py` the refusals and
`test_a_setting_that_a_later_jax_adds_is_refused`.

**Cost.** A later JAX that adds a harmless setting is refused until it is listed. A root of `abs(x)`
at 0 now fails the job, where JAX gives an infinite slope.
