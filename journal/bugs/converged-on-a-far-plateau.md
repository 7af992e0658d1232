# A fit converged on a plateau, far from its least

**Found by** the developer of [the fix for a falling floor](converged-on-a-falling-floor.md), in trials of it on other fits.

**How it showed.** A fit of `a * s / (k + s)`, with both in one input, starts at 1 and 8e-5, and the truth is 5 and 2e-5.
It says `converged` at 1.2e6 and 21, with a misfit of 22,316 where the least is 0. With a `scale` for each it reaches the
least. Of 100 nearby starts with noisy readings, the search by itself converged with a value of over a hundred times the
truth for 13, with that fix and without it.

**Cause.** All of an input's values had one scale, a tenth of their rms, which is 900 times the second value here. Both
then grew until only their ratio was felt. The guard against [absurd values](converged-at-absurd-values.md) excused them,
since the cost had fallen much on the way out.

**Fix.** In an input that is one row or column of at most 32 values, each that is not zero is scaled by its own start. And a fit with absurd values
never says `converged`, whatever they have gained. That took two thresholds away.

From `[1, 8e-5]` and `[0.5, 1e-4]`, 0.4.0 said `converged` at misfits of 22,316 and 115,179. Both now end below 1e-6.

**What failed.** The rule first took small fields too. A field of 3 x 4 cells that start from 0.1 to 0.9 then had a misfit of 0.238 after three
iterations, where one scale gives 0.009. A short list of like values pays that price still. A table of unlike coefficients
still needs a `scale`, or it may end in another local least.

**Cost.** A fit whose answer is over a thousand times its input's start needs a `scale` to be called converged.

**Tests.** `test_unlike_coefficients_in_one_input_reach_their_least` and `test_a_fit_on_a_far_plateau_is_not_called_converged`.
