# `salvage --for-good` stopped halfway

**Seen.** After it the last node led, but took no job and granted no file until the lost machines were
drained, in 5 of 5 runs. Once it [gave no leader](stop-that-no-log-shows.md), and printed the same as
when it does.

**Who found it.** An independent test of operators' tools.

**Cause.** The command returned once the nodes had the operator's word. The lost machines stayed members,
so an input needed two copies, and a grant waited for their revocations.

**Fix.** The command waits for a leader, and fails if none comes in 30 s. It then says that the
machines which are lost for good must be drained, as the manual does. Jobs and grants may wait until then.

**Tried.** The command also drained each machine that had not answered. An independent review showed
that silence is no sign of a loss. Machines that were reinstalled, or only away, joined as drained, so a
job was not saved until `drain --undo`. A mistaken salvage at a controller that was cut off drained the
four sound machines of five. That was undone, since only the operator knows which are lost.

**Test.** `test_the_last_node_takes_jobs_and_grants_files_once_it_is_salvaged_for_good` and
`test_a_salvage_for_good_fails_if_it_brings_no_leader`.

**Cost.** The command takes about 15 s. Over HTTP, the caller must wait for the leader itself.
