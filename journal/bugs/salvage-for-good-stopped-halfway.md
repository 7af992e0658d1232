# `salvage --for-good` stopped halfway

**Seen.** After it the last node led, but took no job and granted no file until the lost machines were
drained, in 5 of 5 runs. Once it [gave no leader](stop-that-no-log-shows.md), and printed the same as
when it does.

**Who found it.** An independent test of operators' tools.

**Cause.** The command returned once the nodes had the operator's word. The lost machines stayed members,
so an input needed two copies, and a grant waited for their revocations.

**Fix.** The command waits for a leader, and fails if none comes in 30 s. It then drains each machine that
did not answer, which the manual used to leave to the operator, and names it.

**Test.** `test_the_last_node_takes_jobs_and_grants_files_once_it_is_salvaged_for_good` and
`test_a_salvage_for_good_fails_if_it_brings_no_leader`.

**Cost.** The command takes about 15 s. A new machine at such an address needs `drain --undo`. Over HTTP,
the caller must still wait and drain.
