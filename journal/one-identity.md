# A cluster has one identity

Nodes used to obey any leader that had the cluster's key. Wiped first controllers founded a second, empty ledger with that key, the
other nodes followed it, and deleted what it did not list.

## The ledger's id

The founder draws 64 random bits. They are kept in the head of every log and in `store/allegiance`, and travel with every request and
reply (`node/src/identity.rs`). A node with no id takes that of the first leader that answers it, or of the first node that gives it work.

| Option | Why not |
|---|---|
| A command in the log that names the ledger | An earlier release's controller that was off during the upgrade could not tell the named ledger from a stranger. |
| A hash of the log's first entry | That entry is purged after 300 more. |
| An id in the nodes' file | A second ledger is founded from the same file. |

Every ledger of the two releases has the id 0. Two of those with one key cannot be told apart, and no new one can be mistaken for them.

## Founding

A blank first controller cannot tell a new cluster from its own lost one by looking at its folder. An explicit `found` command would
settle it, but would break the manual's way to start a cluster. So there are three defences (`node/src/founding.rs`):

1. The leader, and nodes that have no leader, greet the first controllers twice a second. A founder listens for 2 s first.
2. A first controller leaves the members and the revocations in a keepsake beside the nodes' file. With that, it waits for those members.
   It also reads the revocations that `revoke` has noted there.
3. If both fail, a second ledger is founded. No node of the first follows it, and its controllers stop once the first's leader greets them.

**The limit.** Take a machine that is installed afresh from the original file, while every other node is off or cut off. A user comes with a
token. In one story the cluster has never run, in a second it has run and that user is in good standing, and in a third the user was revoked.
The machine's disk, its file and all that it hears are the same in all three. The first two must let the user in, and the third must not. So until
it meets another node it honours a revoked token, with an empty ledger. Naming the ledger in each token would set the first story apart, but
not the second, since a revocation does not change the user's file. A machine that was reinstalled would then refuse all its users, for good if it was the only one.

## A lone controller

Its log has no other voter, so a wiped one founds a new ledger, and its nodes follow whichever ledger is at its address. Refusing to go
on was the alternative, but a lost disk would then end the cluster. It first copies the revocations of the nodes that it has heard of.

## Deleting

A ledger calls dead whatever it does not list, which is right only for groups that it has known. When a node changes its ledger, or the
leader's log lacks an entry that the node has heard to be committed, it marks the groups on its shelf as inherited, and ignores their
deaths. A verdict that a group is to be kept takes the mark off. Comparing leases with the ledger's first stamp would need no list, but
rests on the founder's clock. The cost is that groups which were about to die at that moment stay on the disk.

To tell what its log lacks after a purge, a snapshot holds the first entry of each of its last 256 terms. A lone controller on an old
disk can use a term and an index a second time, and a node that is away until then does not notice.

## Addresses

A log's head holds its node's address. An empty log at another address takes a new id at once. One with entries is left alone, and its
node runs without it until a leader has taken it in, so that renumbering every controller by mistake destroys nothing.

If most controllers have moved, there can be no such leader. They may also be copies whose originals are off, and nothing in their folders or
on the network tells the two apart. So they go on in a way that is right for both (`node/src/moving.rs`): they keep their logs, votes and ids,
write the new addresses into the logs, and take a new id for the ledger. Its upper half is the old one's, and its lower half a hash of the
addresses in the nodes' file, with a count of all moves. Any node works out that hash from its own file, and follows only a ledger that has it.

| Option | Why not |
|---|---|
| Keeping the ledger's id | [It was tried](bugs/controllers-that-all-move.md), and a copy deleted real results. |
| A random id, and following whatever ledger is at the file's addresses | Nodes would follow a second cluster that wiped controllers had founded there. |
| A hash of the old id and the addresses | A node that had missed one move, such as one that was taken back, could follow no later one. |
| Moving as soon as most have answered | Two majorities could write different addresses. |

A lone controller takes its log to a new address, but as a ledger with a new id, since it may be [a copy](bugs/copy-removes-the-originals.md).

## A shared folder

See `cluster/src/tenure.rs`. Testing the file system's locks at the start would need a second machine, and refusing Lustre's
`localflock` would refuse a common mount.
