# Copies of a state lost their other names

**Seen.** A part that a spin-up left alone came back as a copy, so its other name froze in the next
loop. A field that was set and restored within a step was not seen through `self`. Changes to what
`when`, `stop_gradient` and a ruled function had copied were dropped.

**Found by.** A tester of the core.

**Cause.** The fix for a state with two names followed only what differed after a step, and only in
loops.

**Fix.** A part that is handed on unchanged stays the original, and a body that can reach it is
handed that. The other copies are noted, and a loop is refused if one has changed while its body
returns or can reach the original. That missed other names, which [a later fix](changes-to-a-copy-were-lost.md) sees.

**What failed.** Writing the loop's results into every unchanged part was dropped on paper: in a
branch that would spoil parts that nothing had changed.

**Test.** `python/tests/test_state_in_place.py`.

**Cost.** A body that can reach an unchanged part is traced twice. Plain numbers in such a part stay
plain after the loop.
