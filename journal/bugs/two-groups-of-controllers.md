# One old disk gave a cluster two leaders

**Seen.** One controller was replaced while it was off, and a second was replaced and then put back from a backup. The two were a majority of
the first controllers, and elected a leader beside that of the present ones.

**Who found it.** A tester.

**Cause.** A parted log was settled only when one group's leader happened to call a controller of the other.

**Fix.** Every 5 s, controllers ask the nodes that their leader has lost whom they follow, and call that leader (`node/src/rivals.rs`). A log
with a later term than a confirmed leader's is [emptied](two-lives-and-a-clock.md), so just one side yields. The other takes in its transcript.
A node that looks for a leader now tries every controller that any node names.

**No fix is possible while the groups are apart.** Take three controllers A, B and C, and copies of A's and B's disks at one moment.
In one story, all machines then lose power, and only A and B come back. They are a majority, so they must lead. In the other the cluster goes on,
replaces both as it must when they are gone, and removes a result. A and B then start from those copies, behind a cut. Their disks, their files and
all that they hear are the same in both stories, and no clock can help, since a power cut may last any time. So they lead in the second story too,
and serve what was removed. Waiting for most of all the members would stop a cluster of which most machines are off, though it has most of
its controllers. A note outside the folder goes back with the rest of a machine's disk.

That is [a limit](../../docs/promises.md#old-disks). The stories differ if A and B reach, as they start, even one node that has heard of the present
controllers. They then take its list of controllers, and do not lead.

**Test.** The scene `two groups`. The scene `two leaders` plays both stories from the same two disks, and `one bystander` has that one node.

**Cost.** Each controller makes up to 16 calls in 5 s while members are down.
