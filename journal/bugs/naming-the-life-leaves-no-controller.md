# `--life` left a cluster with no controller

**Seen.** All three controllers emptied their logs to join the life of the other nodes, and nobody
led again.

**Found by.** An independent test of the operator's tools.

**Cause.** A node joined a life as soon as any node of it answered.

**Fix.** With several controllers, it joins only a life that has a log or a leader. Otherwise it
says so and changes nothing.

**Test.** `test_only_a_life_that_can_be_joined_is_named_or_joined`.

**Cost.** A life that has lost all of several controllers cannot be kept. The operator can still
fetch its results by id.
