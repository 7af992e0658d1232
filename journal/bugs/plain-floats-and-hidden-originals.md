# Two more slips in the fix for states

**Seen.** `~(p["ice"] > 0)` was -1 for a float in a part that a loop had passed on. A hidden
original compared as unequal to everything. Both were silent, and no release had them.

**Found by.** A tester of the last fixes.

**Cause.** Floats were taken to behave alike whether traced or plain, and the stand-in lacked `==`.

**Fix.** Only a part that holds nothing but traced arrays is kept. The stand-in refuses `==` and
`!=`. **Still open:** a step that reads the original of its copy on purpose is refused, and so is a
branch that changes a part in place and returns it. The second release ran both, but cannot tell
them from a name that was left behind, which it got wrong in silence.

**Test.** `python/tests/test_state_in_place.py`, with one expected failure.

**Cost.** A plain value that a step sets and restores in an otherwise unchanged part is not seen by
another name, as in the releases.
