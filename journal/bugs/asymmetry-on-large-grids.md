# On a large grid, conjugate gradients passed a matrix that was not symmetric

**How it showed.** Diffusion on 128 x 128 cells whose areas vary with latitude gave a gradient that was off by 14% to 175%, if the misfit was a mean. On 64 x 64 the job failed, as it should.
**Found by** a tester who read the [earlier fix](symmetry-that-was-not-tested.md).

**Cause.** Against noise, the mistakes of n rows add up to the root of n. They were held against the sum of all n terms.

**Fix.** They are held against the terms' norm, for two noises. The forward solution without its mean is a further probe, and a smooth one.

**Evidence.** 500 random systems on 96 x 96 cells were held against a direct solver. Off by more than 1e-5 were 32 before, 4 with one noise, and 1 with two. That one is off by 6e-5, before
and after. It is symmetric, with a penalty and a misfit that cancels, and we did not find out which solver is the nearer. Of the 176 symmetric ones, 3 failed the job each time.

**What failed.** At first every loose tolerance widened the test, for the sake of inner solvers. A tester of the fix got a wrong gradient at 1e-8 from that. Only a matrix that calls a solver has that allowance now.

**Not done.** The engine could apply the true transpose, and so test the adjoint's residual itself. That needs the matrix traced twice, and a derivative of all that it calls.

**Limits.** A faint lack of symmetry passes if both solutions are level. That is a known issue.

**Tests.** `python/tests/test_symmetry.py`.

**Cost.** A reverse solve applies the matrix nine times beside its iterations, where it did six times.
