# On a large grid, conjugate gradients passed a matrix that was not symmetric

**How it showed.** Diffusion on 128 x 128 cells whose areas vary with latitude gave a gradient that was off by 14% to 175%, if the misfit was a mean. On 64 x 64 the job failed, as it should.
**Found by** a tester who read the [earlier fix](symmetry-that-was-not-tested.md).

**Cause.** Against noise, the mistakes of n rows add up to the root of n. They were held against the sum of all n terms.

**Fix.** They are held against the terms' norm, for two noises. The forward solution without its mean is a further probe, and a smooth one.

**Evidence.** 500 random systems on 96 x 96 cells were held against a direct solver. Off by more than 1e-5 were 32 before, 4 with one noise, and 1 with two. That one is off by 6e-5, before
and after. It is symmetric, and the direct solver is the one that is off: against a solution refined in extended precision, ours is within 6e-7. Of the 176 symmetric ones, 3 failed the job each time.

**What failed.** At first every loose tolerance widened the test, for the sake of inner solvers. A tester of the fix got a wrong gradient at 1e-8 from that. Only a matrix that calls a solver has that allowance now.

**Not done.** The engine could apply the true transpose, and so test the adjoint's residual itself. That needs the matrix traced twice, and a derivative of all that it calls.

**Level solutions.** Areas that vary by 2e-5 still passed if both solutions were level, and the gradient was off by about as much. So a reverse solution that is level to 1% is now
tested on rough solutions for three noises. The gap is then the noise's product with the gradient's own mistake. One noise was not enough: on 128 x 128 cells it met the mistake at 0.003 of the usual size.

**Misfits that cancel.** Four more symmetric systems with a penalty were off by 2e-5 to 2e-4 from the refined solution. Each has a stiffness of 1e5, and a misfit that takes 288 or 1e5 from a solution
that is within 1 of it. That cancels the digits that the solver's stopping rule secures. Half a last bit in the diagonal moves three of them by 3e-5 to 8e-5, and the fourth by 2e-7. Solve for the anomaly instead.

**Limits.** These tests are by chance, and prove nothing. A matrix that calls a solver gets no test on smoothed noise.

**Tests.** `python/tests/test_symmetry.py`.

**Cost.** A reverse solve applies the matrix ten times beside its iterations, where it did six times. One whose solution is level adds a rough solve, and up to three if in doubt.

At first it always took three. A tester of the fix found that a mean's gradient then took 8 forward runs, where it had taken 2 and 5 are promised. The probes now end at a gap that is below 1e-4 of what is allowed.
A mistake that should be refused gives so small a gap about once in 10,000 times, or less. That model now took 2.0, 2.1 and 2.2 s, beside forward runs of 1.1, 0.56 and 0.54 s, on a loaded machine.

| Products with the matrix, on 32 x 32 cells | Forward | Gradient with three probes | Gradient now |
|---|---|---|---|
| A stiffness of 1 | 7 | 52 | 33 |
| A stiffness of 100 | 7 | 172 | 73 |

**Left open.** Noise takes more iterations than a smooth field does, so a stiff matrix can still take over five forward runs. That is a known issue. A cap on those iterations would leave the long waves
untested, and they are what shows the mistake. Leaving out the test of level solutions was run: the cost then met the limit, but `test_a_faint_lack_of_symmetry_is_found_though_both_solutions_are_level` got a gradient in place of its failure. So the test stays.
