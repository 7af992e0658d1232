# One user's fresh run changed the id of another's result

**Seen.** After somebody else's `--fresh` run, an owner who asked again got the other id. She was charged twice or refused at her quota, and retention deleted her own.

**Who found it.** A tester of operators' acts.

**Cause.** A job's identity names its latest result, whoever owns that.

**Fix.** If that result is not the user's, the leader looks for one that is, and names it in the logged submission. Older logs name none, so they replay as they did.

**What failed.** The first form pointed the identity at her result. The tester of that fix found that the other owner then lost his in turn.

**Test.** `test_anothers_fresh_run_leaves_an_owner_her_own_result`.

**Cost.** A first request for another user's result scans the listed receipts, and after a fresh run may read a page of the archive.
