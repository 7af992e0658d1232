# What is left between small models and JAX

**The problem.** On a Zen 3, four of the suite's nine small cases were slower than `jax.jit`, small WENO reversed in 5.7 forward runs, and some first gradients were slow.

These figures are from a virtual EPYC with AVX-512, which had other work. There `bench/kinds.py` began at 1.92 in the small cases' geometric mean, with the closure at 0.70 and the solver at 0.68.
Each time below is the least of five on one core, and such figures still differed by a fifth between equal runs. A second model of each kind was written after its change, but for WENO-Z, which was seen before the last form of the search.
Afterwards it gave 2.47, with the closure, the solver and the mesh at 1.04. **Most of that rise is JAX slowing under a heavier load:** only acoustic's own sweeps were clearly shorter in that run.
First gradients were slower than JAX's for the solver (2.3 s for 0.9) and the tracers (2.5 for 1.5). WENO reversed in 4.8 forward runs there, and by the least of 25 runs in 5.0, from 6.3.
The large cases against JAX, and the gain from eight cores, were not timed.

| Change | The suite's model | Another of its kind |
|---|---|---|
| The search for a layout starts again with every value stored that passes between stages | WENO's adjoint kernels do 280 operations and 8 divisions a cell, from 480 and 16 | Burgers by WENO-Z reverses in 0.062 s, from 0.092 |
| A lone rank's stencil of four cells is not grouped | Acoustic sweeps 0.15 s, from 0.23. The first gradient 0.8 s, from 1.4. The large case on one rank stays at 3.4 s | A layered wave 0.15 s, from 0.175 |
| Conjugate gradients with no preconditioner take two sums a turn, and not three | 0.11 to 0.12 s, from 0.13 to 0.145 | Varying coefficients 0.058 s, from 0.062 |
| A product starts from zero in registers, and shares its loads | The closure's seven products alone take 0.09 ms, from 0.14. **No gain showed in its sweeps** | Nor in those of a network of 10 by 40 |
| `rustc` gets two code units a core, and not 64 | On one core, 2.0 s of CPU for the solver, from 2.4, and 1.5 for WENO, from 2.0 | |

Only the grouping changes a bit. On 16 plain ranks the main job's kernels have the same scratch memory as before, and take as long to lay out.

## What failed

- **Adding a cell's own cotangents before its neighbours'** (the commit "Try adding a cell's own cotangents before its neighbours'"). WENO's second stage computed nearly everything again for a few such terms. We guessed that the search would store their sum. It did not, since it tries only values that are
  computed twice, and the sum is computed once. The main job's rounding changed too.
- **Elementary functions on vectors abreast** (the commit "Try elementary functions on several vectors abreast"). We guessed that `tanh` waits for its own latency. It took 1.67 ns an element as it is, 2.2 through the new trait, 1.7 with two vectors and 1.3 with four.
  A layer of 16 has only two vectors a row, and some 45 additions set a floor of 0.9 ns.
- **Layers outside the row's loop,** in the acoustic kernel's source by hand: the large case took 2.7 s for 3.6, but the small one 0.22 for 0.18. Peeling four layers at each end gained a tenth or less.
- **Gathers by single loads** took 0.43 ns an element for 0.58 in a loop of their own. No Intel processor was at hand to show what they cost there.

## The limits

| Model | Where the time is |
|---|---|
| Closure | Half is in kernels with `tanh` and its slope. The adjoint computes each `tanh` again. A cheaper one would change users' forward bits. |
| Solver | Exact sums take a quarter, and the tests of the matrix about a sixth. Its forty kernels take longer to compile than JAX's whole first gradient. |
| All | Each job has a new worker, and the system spends 10 to 25 ms of a job in clearing fresh pages. JAX's later calls reuse theirs. |
