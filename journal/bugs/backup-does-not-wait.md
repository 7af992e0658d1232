# Neither `backup` nor `restore` waited for a leader

**Seen.** Both gave up while two of three controllers were down for 45 s.

**Found by.** An independent test of backups.

**Cause.** Their first request had a client's 10 s of patience.

**Fix.** It has the 10 minutes of all the others.

**Test.** `test_both_wait_for_a_cluster_with_no_leader`.

**Cost.** With a wrong address they wait too, and say why every 5 s.
