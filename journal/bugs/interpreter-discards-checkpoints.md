# Adding or dropping `--interpret` deleted a job's checkpoints

**Seen.** A cancelled job was submitted again with `--interpret`. It called each checkpoint lost,
and started from its inputs.

**Who found it.** An independent test of checkpoints.

**Cause.** The job took the new options and kept its checkpoints, which hold what the fused program
keeps. Another program's checkpoint counts as damaged.

**Fix.** A job that has checkpoints goes on as it began. The leader changes the submission before it
logs it, so no logged command has a new meaning.

**Test.** `test_a_job_goes_on_from_its_checkpoint_with_or_without_the_interpreter`.

**Cost.** To change between the two, a job must start again with `--fresh`.
