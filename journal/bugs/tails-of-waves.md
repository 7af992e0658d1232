# The tail of a wave or a plume failed the gradient

**How it showed.** A tide that entered a basin of 200 cells at rest failed with the drag `u * sqrt(u * u + v * v)`, and so did van Leer's limiter in a long channel.
Shorter ones passed. **Found by** a tester of ordinary models.

**Cause.** Ahead of a front, an explicit scheme's values fall by orders of magnitude in each cell. Below 1e-162 a square is 0 though its argument is not, so nothing
dropped the root's infinite slope. The slope of `arctan2` divided by such squares too. Below 5.6e-309 the reciprocal of a divisor overflows, though the cotangent over it does not.

**Fix.** A root of squares that is zero gives no cotangent, and counts a kink as before. So a speed that underflows is at rest. The first fix missed squares that come by a message or out of a branch, as the same tester showed. So at any kink a cotangent below 1e-140 counts as zero too. The rules of a quotient, a logarithm
and an angle first lift a tiny argument by a power of two.

**What was not done.** Dividing the cotangent itself needs a test for zero, which would cost every such kernel its quick form. A divisor with no derivative is not lifted,
since most are steady and would need a second array.

**Limits.** A misfit of the speed itself still fails if its squares underflow out of sight.

**Tests.** `python/tests/test_tails.py`.

**Cost.** Six more operations for a quotient by a value with a derivative. The coastal model has one in each step, on a flat field. A kernel with a root that may have kinks now has no quick form in a job with a custom rule either. The last bits of an angle's slope change.
