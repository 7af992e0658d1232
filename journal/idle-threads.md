# Idle threads share large operations

**The problem.** One rank meant one core. So `ranks=1` was slow, and so was the run that an unproved job is compared with, while all the job's other threads slept.

| Option | Outcome |
|---|---|
| Run such models on blocks | Not built. Meshes, solvers and a model's own messages have no whole-grid form. |
| A second pool of threads | Not built. It would compete with the ranks' threads, and would have to be woken for every operation. |
| **Hand shares to the scheduler's threads that have no rank to run** | Chosen. They already spin for a while. The thread that asks does any share that has not begun. |

A kernel's share is a run of its walk. It starts a few rows early to fill its rings, and stores no output there. A long array's single row is cut instead.

**What failed.** Each share at first fell back to the guarded form by itself. The two forms have different stages, and so cut their shares at different rows. A NaN of the quick form was
left in an output that was called finite, which the random kernels found. All shares now fall back together.
And a job at first got more cores only on a wholly idle machine, which failed for about a second after another job had ended.

**What it gains was not timed,** since no quiet machine was to be had. `bench/cores.py` measures it. The large WENO and shallow-water cases had the same checksums on one thread and on eight.

**What is left.** Scatters to indices that change, and the strips of an exchange, stay on one thread. Only a cluster of one machine gives a job more cores than ranks, and it goes by the largest input,
which a long forcing file overstates.
