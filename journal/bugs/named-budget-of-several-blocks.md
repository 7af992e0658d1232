# Several blocks refused the budget that their refusal had named

**Seen.** Sixteen blocks were told that they needed 52.93 MiB each, and with that, that they needed 56.14. Of 24 plans
with several blocks, 12 refused their own figure, which was up to 6% too low. No lone block did.

**Found by** the developer, while measuring the memory of masks.

**Cause.** A schedule is chosen for all blocks together. Only once it fits are their own fullest moments added up, so a
budget far below it was refused with a figure that left those out.

**Fix.** The named budget is tried, and raised until it is accepted, as the machines' sum already was. Only refusals
change. All 24 now take their figure, and 1, 2, 4 and 8% more.

**Test.** `test_several_blocks_take_the_budget_that_their_refusal_names`.

**Cost.** Such a refusal plans the job again, up to eight times. That was not timed.

**What stays.** An independent review found that only the figure that the job "needs" is mended. The least for any repeats was
still refused in 7 of 17 plans, where it had been in 11, and so was an advised `max_recompute`. Each would need its own trials,
which were not built. `test_and_the_least_that_it_names_for_any_repeats` is expected to fail.
