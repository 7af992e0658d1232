# A controller whose log had closed refused its leader for good

**Seen.** In 1 of 401 seeds of the scene `declared return`, a disk was full for 5 s just as the restored cluster began its new life. No job was taken after that.

**Cause.** Before a node passes a message on to Raft, it notes its life and its ledger's id in the log. That write failed, and so did the opening of the log
that follows a write with no room. The log stayed closed. A node starts again when one of Raft's writes fails, but Raft now got no message, and so wrote nothing.
The third controller was of another life, so the leader had no majority. Only openraft's own tracing showed the refusals. A failed sync had the same effect, in a new cluster too.

**Wrong guess.** That shared rounds of Raft were to blame, since 1,496 seeds had passed without them. They had only changed the dice.

**Fix.** If that write fails, the node starts again, as it does after one of Raft's.

**Test.** The scene `unbound logs`, of which 8 of 8 seeds hung without the fix.

**Cost.** A write that would have worked at the next message now costs a restart.
