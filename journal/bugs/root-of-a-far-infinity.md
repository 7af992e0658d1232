# The root of a far infinity was no kink

**How it showed.** `1 / cbrt(c + 1 / x**3)` had a slope of 0 at `x = 0`, for 1, with no failure and no kink. It needed over ten operations between the division and the root, or over three and the state.
**Found by** a tester of gradients.

**Cause.** [The mark](infinity-on-the-way.md) is taken past a square only that far. The kink that stands in for it was counted only if a division lay within the same distance.

**Fix.** That condition is deleted. The root counts wherever any division may lead to it.

**Test.** `test_the_root_of_an_infinity_is_a_kink_however_far_its_cause`.

**Cost.** The coastal model's reverse step has 14 more operations on flat fields, two of them counts.
Its gradient has the same bits. On 96 x 96 x 10 cells for 300 steps, four runs took 1.0 to 4.5 s before and 1.1 to 2.0 s after, on a machine with a load of 180. That noise would hide any such cost.
