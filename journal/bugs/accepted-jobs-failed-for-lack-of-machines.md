# Accepted jobs failed when machines were forgotten

**Found by.** An independent test of the operator's tools.

**How it showed.** When the spot machines had been away for five minutes, the whole queue failed with "1 machines were
asked for, and 0 are up". One dead machine failed a calibration with `machines=4`. During an upgrade, every new model failed
with the advice to install Rust, if the only machine with a compiler had been reinstalled.

**Cause.** The leader judged a job's number of machines when its turn came, against the members of that moment. A lead did
the same for the compiler, and asked only the machines that had the job's build.

**Fix.** The submission judges the machines, a search's memory and the compiler, and the leader refuses nothing for them.
A lead waits for a compiler, unless the job has started at once for a waiting client, and so was never screened. A job that
came while the cluster had no machine for jobs may hope for any amount of memory. One that waits for a compiler takes the
cluster's new build when an upgrade ends, unless it has work to lose.

**Tests.** `accepted_jobs_outlast_machines_that_are_forgotten`, and in `tests/test_accepted.py` the rest.

**Cost.** A submission that asks for too many machines takes 10 s to return its refusal. `submit` used to return at once,
and the job failed 10 s later.
