# The comparison made a budget too small

**How it showed.** A model that needs 4 MiB on each of 64 ranks was refused at 32 MiB, since its reference on one rank needs 139 MiB. It ran at 282d52d. So was
a job whose machines had no room for one rank, and a right one that looked like a mistake.

**Found by** a tester who ported fresh models.

**Cause.** The one reference was chosen while tracing, when neither the budget nor the machines are known.

**Fix.** The program holds up to three more divisions, and the job's lead takes the first that fits. See [the
options](../proved-or-compared.md#when-one-rank-does-not-fit).

**Test.** `python/tests/decompositions/test_large_jobs.py`, `test_machines_with_no_room_to_compare_run_the_job` in `tests/test_refusals.py`, and
`test_a_comparison_with_more_ranks_outlives_its_lead` in `tests/test_comparison.py`.

**Cost.** Tracing a model of 1000 x 1000 cells that is not proved took 1.8 s of processor time on 64 ranks, where it took 0.6, and 3.0 s on 512, where it took
1.1. Its program grew from 2.9 to 6.8 MB, and from 2.2 to 6.2. Each is one run on a loaded machine. A job of between 2^36 and 2^42 operations now waits for one
rank, which can take hours.
A budget that fits no second division is refused. The formats of programs and of checkpoints' manifests have changed.

**What failed.** The first fix sent the program without its reference if `memory` was too small. A wrong model then got an answer. A second tester found that a
calibration started again when `memory` changed, since that made another program.
