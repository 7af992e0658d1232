# A speed failed in still water if its squares came by a message

**Found by** a tester of [the tails of waves](tails-of-waves.md).

**How it showed.** The root of an exchanged `u**2` failed the gradient at `u = 1e-170`, on several ranks only.

**Cause.** The root drops its infinite slope only if it can see the squares under it.

**Fix.** A square that lies under such a root, and has underflowed, drops an infinite cotangent itself, as the square of zero does.

**Test.** `test_a_speed_may_underflow_on_another_rank`.

**Cost.** One selection for each such square.
