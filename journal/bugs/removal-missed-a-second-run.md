# A removal that was under way missed its job's second run

**Seen.** `remove` read a job's status. The disk then went back to before the job had run, and the job
was saved again. The command succeeded, and the result was still served.

**Who found it.** A developer, by reading the code. A real node then showed it.

**Cause.** The command sends the time of saving that it has read, so that a late copy of its request
spares the result of a new submission. That also spared a second run of the old one.

**Fix.** The command reads the status once more. If the same submission now has a later result, it
removes that too. A new submission has another time, and is still spared.

Comparing `saved_by` with the time of submission would have been shorter. But a program may send any
time over HTTP, and would have lost results that the manual says are spared.

**Test.** `test_a_removal_holds_though_the_disk_goes_back_and_the_job_runs_again`.

**Cost.** One more request for each removal. If the cluster is lost just then, the command tries for
10 s and then succeeds without that check, since its removal has been acknowledged.

The same happens to a result with a second owner, in the 5 minutes after a start without some machine.
Its id is then unknown to the one who removed it, and gets 503. An independent review timed such a
removal at 11.9 s, where it had taken under 0.1 s. Asking only once would end that wait. But a cluster
whose disks have just gone back may answer 503 too, and the check would then miss the case that it is for.
