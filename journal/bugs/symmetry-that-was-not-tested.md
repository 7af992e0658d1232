# Conjugate gradients passed a matrix that was not symmetric

**How it showed.** Diffusion on cells of unequal volume gave a wrong gradient if the misfit was a plain total. With identity rows on an edge, the boundary values
got a gradient of 0. **Found by** a tester who read the guard.

**Cause.** Symmetry was tested on the reverse solution and a vector made from it. That cannot fail if the solution is level, and sees no row where it is zero.

**Fix.** It is tested on noise too. Rows that read no other unknown are tested apart. If only they fail, the reverse solution is right in all the others, and is NaN in those. So the job fails
only if the gradient needs them.

**What failed.** The first version failed the job for those rows too. Another tester showed that this refused the usual implicit free surface, whose gradient had been right.
The same tester passed the guard with a Laplacian in metres beside identity rows. The noise is now measured by the terms of its sums, and not by norms.

**A second fault.** The job still failed if the misfit read such a row's cell, since the solver spread that cotangent into the other rows, as the transpose does not. A tester found that too. If those rows
are read and read nothing themselves, which no symmetric matrix does, their cotangents are now left out of the solve. `test_a_misfit_may_read_the_cells_of_identity_rows` tests that.

**A third fault.** That fix made NaN of an island's rows too, if a wall was read anywhere, and so failed a gradient that had been right. A tester of the fix found it. Only rows that have a cotangent
now count in that decision, which takes one more product. `test_a_far_wall_does_not_spoil_an_island` tests that.

[Moving those rows' values to the right side](walls-with-values.md) has since replaced the last two fixes.

**Tests.** The three on symmetry in `python/tests/test_custom_rules.py`.

**Cost.** The first fix applied the matrix six times beside a reverse solve's iterations, where it had been twice. The [later tests](asymmetry-on-large-grids.md) add to that.
