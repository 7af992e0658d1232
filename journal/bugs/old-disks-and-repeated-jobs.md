# After an old disk, a job that was asked for twice got wrong answers

**Seen.** A job that had been removed and saved again was said for certain not to exist. A merger
dropped the claim of one of two owners without withholding it. And a job that was saved and removed
was computed again from the old disk, and served for good.

**Found by.** An independent test of operators' tools.

**Cause.** Any known removal made an unsure leader certain. A result was withheld only if it lost
all its owners. Saving gives a claim a new moment, which the merger took for a new request.

**Fix.** Only a removal in the leader's own term is certain. A result is withheld from each owner
that a merger takes away. A removal holds against a result whose job was submitted before the two
ledgers parted, and that is withheld too.

**Test.** The scenes `saved anew`, `forgotten disclaimer` and `computed again`.

**Cost.** After a start beside a dead machine, removed ids are told to try again for up to 5
minutes, as unknown ones are.
