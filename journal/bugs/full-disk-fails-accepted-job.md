# One nearly full disk refused a job, or failed it

**How it showed.** A job that needs snapshots on disk was told that its budget was too small, whenever the node that took it in or led it had little room. That
ended jobs which had been accepted.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** The planner took every disk to be like the one beside it, and each refusal was final.

**Fix.** Nodes tell the leader what their disks have free, and a submission is judged by the roomiest. A lead that is refused plans again with more room: all it wants
for a job that was accepted, and the roomiest disk's for one that went straight to its lead. If that passes, its disk counts as full, so the job moves or waits.

**Test.** The simulation's scene `cramped disk`. **Cost.** A lead's refusal takes two plans.

A tester also saw a job that no budget fits being accepted by a node whose disk was full. A full disk now excuses a refusal only if room would
end it: `test_a_full_disk_lets_no_job_in_that_cannot_fit`.
