# A fit converges on a plateau, far from its least

This is open, and is in 0.3.0 too.

**Found by** the developer of [the fix for a falling floor](converged-on-a-falling-floor.md), in trials of it on other fits.

**How it showed.** A fit of `a * s / (k + s)`, with both in one input, starts at 1 and 8e-5, and the truth is 5 and 2e-5.
It says `converged` at 1.2e6 and 21, with a misfit of 22,316 where the least is 0. With a `scale` for each it reaches the
least. Of 100 nearby starts with noisy readings, the search by itself converged with a value of over a hundred times the
truth for 13, with that fix and without it.

**Cause.** It is not established. Both values grow until only their ratio is felt, and the way back is then nearly level.
The guard against [absurd values](converged-at-absurd-values.md) lets it pass, perhaps since the cost did fall much on the
way out.

**Fix.** There is none. The fix for a falling floor changes none of these fits, and nothing else was tried.

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record.

**Test.** `a_fit_converges_on_a_far_plateau` in `tests/known`.
