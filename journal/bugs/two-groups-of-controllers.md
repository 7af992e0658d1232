# One old disk gave a cluster two leaders

**Seen.** One controller was replaced while it was off, and a second was replaced and then put back from a backup. The two were a majority of
the first controllers, and elected a leader beside that of the present ones.

**Who found it.** The tester of operators' acts.

**Cause.** A parted log was settled only when one group's leader happened to call a controller of the other.

**Fix.** Every 5 s, controllers ask the nodes that their leader has lost whom they follow, and call that leader (`node/src/rivals.rs`). A log
with a later term than a confirmed leader's is [emptied](two-lives-and-a-clock.md), so just one side yields. The other takes in its transcript.
A node that looks for a leader now tries every controller that any node names.

**The limit.** While the two groups cannot reach each other, each holds and hears what a lawful majority would, so both lead.

**Test.** The scene `two groups`.

**Cost.** Each controller makes up to 16 calls in 5 s while members are down.
