# A killed compiler failed the job

**How it showed.** One SIGKILL to `rustc`, as from a lack of memory, ended a job for good.

**Cause.** Every failure of the compiler counted as one that would repeat.

**Fix.** Death by a signal is the machine's fault, and costs a recovery. A killed linker looks like an ordinary failure, so any failure is
tried once more before it is believed.

A later review found that a linker which was killed at every try still counted as an error, of which three fail a job. Six real kills showed it.
Both rustc and `cc` name the signal, so a linker's SIGKILL now counts as rustc's own death does.

**Test.** `test_a_job_outlives_its_compiler_or_linker` in `tests/test_compiling.py`.

**Cost.** A build that really cannot succeed takes twice as long to say so. A compiler or linker that crashes in each of 20 attempts still fails the job, as a worker that crashes does.

**Found by.** The review of 282d52d that listed the known bugs.

**More kills.** An independent review found that eight kills of `rustc --version` running passed for a missing compiler, and six of `collect2`
for an error. SIGKILL to any of these programs is now reported as a worker's is, and so counts towards no limit.
`test_a_job_outlives_kills_of_the_search_for_a_compiler` shows the first.
