# A lone controller with an empty disk let a revoked user in

**How it showed.** It came back before the other nodes, and ran that user's job.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** It founded a ledger at once, and nothing outside its folder told it of the old one.

**Fix.** [It keeps a keepsake beside the nodes' file, listens for greetings, and copies the others' revocations first](../one-identity.md#founding).
That page also shows why a machine that has neither the keepsake nor any node to hear cannot know.

**Test.** `test_a_wiped_controller_lets_no_revoked_user_in` in `tests/test_identity.py`, and the scene `revoked and wiped`.

**Cost.** A wiped lone controller waits for half of its former members, or after 20 s for one.

**What failed.** It first waited for half without end, so retired machines kept the cluster down. A tester found that, and the scene
`wiped among few` shows it. The nodes that answer may have missed a revocation, which the keepsake then has, unless it is lost too.
