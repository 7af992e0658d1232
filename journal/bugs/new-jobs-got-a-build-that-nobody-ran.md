# New jobs got a build that nobody ran

**Seen.** Spot machines were replaced by ones of the next release, beside controllers that run no jobs. Each new job then
waited 5 minutes for a machine with the old build.

**Found by.** An independent test of operators' tools.

**Cause.** If no machine could run the cluster's build, a job got that of the node which took it. Drained machines counted
as able to run it. The wait for a build did not ask whether the job had anything to lose.

**Fix.** A new job gets a build of the machines that take jobs now. One with no checkpoint is given another at once.

**Cost.** None is known.

**Test.** The scene `nothing to lose`.
