# A second loop after swaps was refused

**Seen.** A step swapped two buffers as often as the job decided. A second `time_loop` that went on
from the first was refused for holding one twice. With `until`, a ring of 60 dicts took over 15 s to
trace, where it had taken 0.08 s.

**Found by.** A tester of the fix for [parts that lost their names](moved-parts-lost-their-names.md),
which had caused it.

**Cause.** Each place of the first loop's result had both originals in the same case, so
`may_be_one` could not tell the places apart. For the ring it tried all pairs of originals.

**Fix.** `Moves.apart` gives the places that never share a container and get none from outside. Their
links keep that, and `may_be_one` stops at two such places.

**Test.** `goes_on_after_swaps_that_the_job_counts` in `python/tests/test_state_moves.py`.

**Cost.** A chain of 72 loops with `until` traces in about 8 s, where it took 5 s. The ring still takes
1.5 s, mostly in the careful trace.
