# A user's file names the ledger that granted it

A token proved itself by the cluster's key alone. So first controllers that were reinstalled from the nodes' file, while all other nodes were off, let
revoked users in. And a file that was granted with the cluster down [could be void](bugs/later-grant-is-void.md) from the start, since only the cluster knows the number that it needs.
`FILE.revoked` narrowed both, on the machines that happened to have it.

## The rule

The running cluster makes each token, and signs its ledger's id into it. A cluster honours a token only if it has that ledger's revocations.

To know that, the list of revocations has an entry for each ledger that it covers (`Issuer::entry`). The first grant logs it. It then goes wherever revocations go:
into every node's copy, the keepsake, the transcript, a merger, and a lone controller's successor. A node hands it back after all else, so it never comes first.
The tokens of earlier releases name no ledger. Their entry is added by each folder that such a release has left.

| Option | Why not |
|---|---|
| Honouring only the ledger's own tokens | A lone controller's lost disk, or a move of the controllers, would void every file. |
| A list of issuers in the ledger | Six places copy revocations, and each would need to copy that too. One that did not would refuse good users, and one that copied only that would let revoked ones in. |
| Naming the [life](lives.md) | A reinstalled cluster has the same first life as the one before. |
| Keeping grants for a cluster that is down | They need the notes, and are still void on a machine that has none. |

[An earlier entry](one-identity.md#founding) rejected this rule, because a machine that is reinstalled alone refuses its good users too. It does, until a former node
starts or they get new files. That is the right side to err on, and the refusal says what to do.

**Cost.** `grant` needs a running cluster. A node that has no entry for a token asks the leader once for each request, and the first grant of a ledger waits until all nodes have heard of it.

A node's copy may be older than a revocation, so a new ledger [waits for every former member](bugs/stale-node-lets-a-revoked-user-in.md).

**Tests.** `test_a_controller_that_is_wiped_while_alone_lets_no_revoked_user_in`, `test_a_grant_is_refused_while_the_cluster_is_down`, and `tests/test_upgrade.py` for the releases' files.
