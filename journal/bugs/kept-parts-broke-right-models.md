# The fix for unchanged parts broke right models

**Seen.** A loop from `(s, s)` that handed one on unchanged returned its start in both places.
`~flag` on a flag in an unchanged part was Python's, and took the wrong side. A NumPy table there
could not be indexed by the step. A spin-up with `stop_gradient` was refused. No release had these.

**Found by.** A tester of the fixes to the front end.

**Cause.** Unchanged parts were known by identity and not by place, and kept their plain values. A
changed copy was refused for what the body could reach, and not for what it used.

**Fix.** A part is kept only if it is unchanged in all its places, and holds only traced arrays and
floats. An original whose copy has changed is hidden while the body is traced again, so only a use
of it is refused. A part that both branches of a `when` pass on is kept too. **Still open:** a
change to what `when` returns does not reach an original that the body holds only by a local name.

**What failed.** Hiding every original from the moment of its copy would refuse a step that reads it
before the change, as leapfrog does.

**Test.** `python/tests/test_state_in_place.py`, with one expected failure.

**Cost.** One more trace of such a body.
