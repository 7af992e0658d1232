# A licence in a note hid that levels count downwards

**Found by** an independent reading of the latest fixes to the readers, before they were released.

**How it showed.** `m unter Messpunkt, Lizenz: CC BY` and `m below Lock 7 wall top` were read as
rising.

**Cause.** The exceptions for licences and locks looked past the datum.

**Fix.** A licence must follow the word at once, and a lock's number must end the text.

**Test.** `test_a_licence_or_a_lock_hides_no_downward_level`.

**Cost.** A title that goes on after its lock needs `positive` again.
