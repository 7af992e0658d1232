# A change that was taken back was missed meanwhile

**Seen.** A loop handed on `forcing`. The model set `forcing["wind"]`, read the loop's result, and set
the wind back. It read the old wind, with no message.

**Found by.** A tester of the fixes to Python's state.

**Cause.** The [careful trace](changes-to-a-copy-were-lost.md) was made only if a change could be
seen at a loop's start or at the model's end.

**Fix.** That shortcut is gone: every model with such a copy gets the careful trace. Its classes can
fail a model that tests exact types. Such a model is traced a third time, with plain classes and a
look after each of its instructions, and is refused only if that sees a change.

**Test.** `test_a_change_that_is_taken_back_is_not_missed`, and the one after it.

**Cost.** Such a model is traced twice. The coastal model has no such copy.
