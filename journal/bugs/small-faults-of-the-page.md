# Six small faults of the web page

**Seen.** Back lost a list's filter, the search of machines minded case, cancelled jobs counted as
failed, sizes were cut, users' parts passed 100%, and a reload after `revoke` showed JSON.

**Who found it.** An independent test of the command, HTTP and the web page.

**Cause.** Each had its own. Views were made anew, the ledger's `Failed` covers cancellations, each
owner was given the whole of a shared run, and the page's own files are behind the token.

**Fix.** Lists are made once, cancelled jobs have a count, and owners have equal parts of a run.
`ebbtide web` words a refusal that a browser will show itself, so the node's files stay behind the
token.

**Test.** `test_the_lists_count_find_and_remember` and
`test_the_operator_sees_who_holds_the_cluster_and_users_their_own`.

**Cost.** `/v1/listing?state=failed` no longer has the cancelled jobs.
