# A node never joins once the first controllers are retired

**Seen.** All three first controllers were drained and switched off. A new machine and a wiped one were
then started with the original nodes' file. Neither joined, and the new one's log did not say why. Both
joined once the file listed the present controllers.

**Who found it.** An independent test of operators' tools.

**Cause.** An empty node knows only the addresses in its file, and nothing answers there. It cannot know
the new ones, so [the manual](../../docs/cluster.md#real-machines) has the operator list
them. But it tries for ever in silence, since only a node that may found a cluster logs whom it awaits.

**Fix.** Any node that seeks a leader and reaches too few controllers logs `awaiting_controllers`, with their
addresses. The manual's row for that event says what to do if they are retired.

**Cost.** None is known.

**Test.** `test_a_node_that_cannot_join_names_the_controllers_that_it_misses`.
