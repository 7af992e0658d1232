# Matrix products without their terms

**The problem.** `a @ b` stored all its terms. A small network in each cell ran at 0.06 of JAX's speed.

| Option | Outcome |
|---|---|
| Write the products out in the fused kernel | Not built. Each weight's gradient would be a whole field to store and sum. |
| A new operation with its own adjoint | Not built. The proof, the terms, tangents and the saved format would each need a rule, and `einsum` a translation. |
| **Fuse a product with its sum, after differentiation** | Chosen. The adjoints are such pairs too, and no bit changes. |

The loops are built in, with four rows of results in registers, so nothing is compiled for them.

**What it gains.** The small closure of `bench/suite` on two ranks took 1.6 s in its sweeps, and now 0.08 s, in single runs on a loaded machine. That includes the loss of its comparison,
since it is now proved. The two changes were not timed apart.

**What is left.** `--interpret` still stores the terms. A weight's gradient fuses only the first axis that it sums.
