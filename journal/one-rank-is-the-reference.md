# One rank is the reference, whatever the budget

[The comparison](proved-or-compared.md) used to give way in three places: where a trace looked like a part of an ensemble, where one rank lacked
memory or time, and where a number was small beside the misfit. Each let wrong gradients through. This page replaces what that one says of them.

## Which models have no serial run

| Option | Against it |
|---|---|
| Guess from what fewer ranks read and add | A wrong index and a lost term look just the same. |
| Take `own=True` for "do not compare" | A refusal advises that word for a halo by hand, which is the very thing to compare. |
| Need a new word on every ensemble | It breaks the ensembles of the manual, which have said `own=True` already. |
| **The model says so: by raising an error, or by own terms whose inputs fewer ranks do not all read** | An ensemble, a server or a partition file with neither now fails until it has an `assert`. |

Two limits came from tests. The planted mistakes showed that a wrong index under `own=True` still passed for an ensemble, so ranks whose arrays grow as
they become fewer are no members, unless they are in teams. And a table that names each cell's rank, where each rank reads just those cells, is no
guess: it names ranks that fewer lack.

An own term that is one value on any ranks is meant to count once for each. Its first copy is compared, and the others are not. Any other term that is
meant to change with the rank count needs `compare=False`, and an output needs `own=True`. One that is plainly about the ranks needs no word: it has an
axis as long as their count, or holds `comm.rank` itself, as the owners in the example of drifters do.

## Room for one rank

| Option | Against it |
|---|---|
| Fall back on other counts | They share any mistake in `if comm.size > 1`. A full disk or a budget then chose the verdict, and checkpoints and deals had to follow the choice. |
| Give the serial run one rank's budget | A job on N ranks would need a budget N times its own. |
| Let it use only what the N budgets have left | It was built first. The job's snapshots are held meanwhile, and the first rank's account cannot tell the runs apart. A ring that needs 2.4 MiB on each of four ranks then needed 5.3. |
| **Give it N budgets of its own, and keep the whole job within N budgets unless no schedule fits those** | At its least budget, a job may hold up to twice N budgets. A model that fits no machine needs a word. |

A plan first tries one budget, so a job that had room before has the plan that it had. There is no limit on time: `plan` shows the steps, and the
user may choose `compare="forward"` or `compare=False`.

## Rounding

`ir/src/reference/gap.rs` is the one judgement. Two answers may differ by the tolerance times their size, or by 1e-12 of their own terms.

| Number | Its terms |
|---|---|
| A misfit or an output | The reference works out their magnitudes beside its values, twelve operations deep (`magnitudes.rs`). An output is judged element by element. |
| A gradient | A hundred times the ranks' parts, as before. |
| Either, in `check` | They follow from the curvature that the sweep has measured. |

| Option | Against it |
|---|---|
| A share of the misfit over the input's size | A first guess of zero has no size, and a constant in the misfit widens it. |
| Follow magnitudes through a loop's state | They grow by a factor at each step, even for diffusion, and would excuse anything. |
| Excuse a gradient wherever the residuals are only rounding | Another term may be zero there and have a wrong slope. Such a gradient still fails, and a calibration still looks beside the point. |

Each output of a compared job is now written three times and not twice. The time that this takes was not measured.

## A gradient that is only rounding

A field's gradient can be rounding in every cell, as that for mixing is on a uniform start. Its terms cancel inside the adjoint, where no run shows them, so the job fails and names `comm.sum`. Four rules were weighed, and none was built into the engine.

| Allow a gap of 1e-12 of | Why not |
|---|---|
| The misfit, divided by the input | This was the bug: a small guess or a large constant lets a wrong gradient through. |
| What rounding the other inputs does to the misfit | It has no unit and no constant, but a guess of 1e-30 still passes beside any other input. |
| The gradient at a point nearby | It takes a second run on one rank, and a restart to ask for it. Nor is it sound. In a trial with noise of 1e-6 on the inputs the right model passed, but so did one that takes a tied extreme in stages, whose gradient at the given point is 71% off. |
| The gradient's own terms | They take a second gradient in the run on one rank, and a fill value among them would excuse anything. |

Making `allreduce(own.sum())` exact was weighed too. Always doing so changes the bits of such models, and `total - own` could then be negative on one rank. Doing so in a second start gives a gradient's job another misfit than the forward run's, and runs every wrong model twice. Neither covers a mean or a dot product.
