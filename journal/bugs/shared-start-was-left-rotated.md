# A start from outside the model was left rotated

**Seen.** A state was built outside the model. Its step rotated the levels by the outer name, and
then sub-cycled on the same object. The second of two equal calls gave another misfit and gradient,
with no message. 282d52d refused the model.

**Found by.** A tester of the fix for [parts that lost their names](moved-parts-lost-their-names.md).

**Cause.** The inner loop noted what it overwrote in the middle of a turn. That was the earliest
note, so the end of the trace restored it.

**Fix.** After each call of a body, `LoopState.handed` makes such notes hold what the state's
containers held before the call.

**Test.** `test_a_start_from_outside_the_model_is_left_as_it_was` in `python/tests/test_state_moves.py`.

**Cost.** None was measured.
