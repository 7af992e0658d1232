# Rounding and ties failed right models

**How it showed.** A chaotic model, a loose solver with `allreduce` of local sums, terms that cancel, and a tie in a `scan`, a maximum of maxima or a running
maximum all failed with "changes with the rank count".

**Found by** testers who ported fresh models.

**Cause.** The comparison had fixed allowances, and knew nothing of what a model makes of its rounding. `scan` gave a tie to the lowest rank.

**Fix.** `scan` shares a tie as `allreduce` does. For the rest, a third run measures what the divided sums and extremes can change, and a difference within 256
times that is undecided. See [the options](../proved-or-compared.md#rounding-and-ties).

**What failed.** Nudging sums alone missed `conjugate_gradient` at a tolerance of 1e-5. Its sums are exact, but the division rounds its cotangent. The
developer found that, and the third run now nudges those too.

**Test.** Those of rounding, solvers and ties in `test_right_models.py`, and `test_tied_elements_share_equally_in_a_scan`.

**Cost.** A model with such a sum or extreme runs twice on one rank, and holds both runs' snapshots. That time was not measured.
A mistake that is smaller than the allowance is undecided too. A `scan` of extremes sends twice as much.

A tester found that a nudge could make a variance negative, whose root ended the job. A term that is not finite in the third run now ends nothing.
