# A part that was replaced by another name never advanced

**Seen.** A step called `ocean.advance()`, which set `self.fields = Fields(...)`, and returned its
parameter. Every step started from the first fields: a misfit of 3 for 96, and a slope of 0 for 240.
282d52d refused this.

**Found by.** A tester of the core, who held random models against plain Python.

**Cause.** The first call of a body is handed a copy. The change went to the original, so the copy's
part came back untouched and counted as kept. Nothing checked that in the trace with the originals.

**Fix.** If a body replaces a part of a container that it can reach by another name, it is tried
again with that very container, and only then are the parts sorted. The last trace is checked
against the sorting, and is refused if it differs.

**What failed.** To hand over every original in the trial was dropped on paper: the plain numbers of
an unchanged part, such as settings, would be traced under their own name too.

**Test.** `python/tests/test_state_in_place.py`, the ponds that replace a part.

**Cost.** Such a body is traced once more for each level of its state at which it replaces a part.
Of 550 random models, 38 were wrong and 140 refused before. With this fix alone, 1 was wrong, for
another cause, and 129 were refused.
