# `plan` refused a job that `submit` took

**Seen.** With machines drained, `plan --interpret` refused a budget with which the job was accepted, and later ran.

**Found by.** An independent test of the manual's promises.

**Cause.** A submission counts on drained machines that are up, and a plan did not. The interpreter has no
part in it that I could find: with none drained, the two agreed on 11 budgets.

**Fix.** A plan that the others cannot hold is made with the drained machines too.

A later review found the same with a machine that was down. Those count too, unless the client has come by
way of a shared folder, whose earlier nodes never return.

**Tests.** `test_a_plan_counts_on_a_drained_machine_as_a_submission_does` and
`test_a_plan_counts_on_a_machine_that_is_down_if_a_submission_does`.

**Cost.** Such a plan compiles the job twice. A granted file does not show that its cluster shares a folder,
so with one, `plan` can count on an earlier allocation's machines. The submission is then refused at once.
An independent review showed that, and the same with a copy of the folder's file. A cluster's file that lies in a node's
own folder is taken for a shared one. Only the cluster can tell, and its list of machines would have to say. The test's case with a
copy is expected to fail.
