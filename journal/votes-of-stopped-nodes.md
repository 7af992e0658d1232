# Who has the votes after two of three controllers have stopped

A and B have stopped, and C runs. Later A and B start, and cannot reach C. They cannot tell a C that
is off from one that is cut off, and C cannot tell that they are back. If both sides may lead, each
can acknowledge a removal or a revocation that the other ignores. So one side must wait.

| Rule | A and B are taken away for good | All stop in turn, and C fails to start |
|---|---|---|
| Never shrink, as in 0.3.0 | There is no leader, for good. | A and B lead. |
| Always shrink | C leads. | There is no leader until a node is at C's address. |
| Shrink only if they stop together | C leads if they went together, and otherwise waits. | A and B lead. |

We took the third. Machines that are reclaimed mostly go together, while a stop in turn is how an
operator shuts a cluster down. Those odds are a judgement, and were not measured.

No wait is for good. `salvage --for-good` is the operator's word that the missing voters lead nowhere.
Then C makes itself the only voter, if its log ends with
all the others leaving, or A and B cut their logs back to before the group shrank.

A time limit in place of that evidence was rejected, since a cut can outlast any limit.

An independent review broke the first form of this in two ways. A plain `salvage` counted as that
word, though it is also meant for machines that are only off, and those later led behind a cut. And
C let users in at once, though A and B had meanwhile run without it and revoked one. So the word is
now an option of its own, and without it users wait for `salvage`.

C now always needs that word. Beside two empty nodes it still served the operator a removed result,
and led a second cluster, since A and B had given their votes to others before they were wiped.
So do A and B, since C can give its vote to others [before it is wiped](bugs/an-empty-node-proved-too-much.md).
An empty node is therefore no evidence by itself.

Five controllers follow the same rule, with the last two in C's place. They [once did not](bugs/five-stopped-in-turn.md).
