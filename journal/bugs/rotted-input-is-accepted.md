# A job was accepted with an input that had rotted

**Seen.** A job that was submitted with its data at hand was accepted, and later failed as lost.

**Who found it.** The review that listed the known bugs.

**Cause.** A large input was judged by the shelves' listings alone.

**Fix.** Before a job whose client will not wait is accepted, the holders read its large inputs. The
reading goes on if the request ends first, and the next try joins it. A client that waits already
sends again what its job finds lost.

**Test.** `test_a_large_input_that_has_rotted_is_sent_again`.

**Cost.** Two copies are read at each such submission, with no traffic. A reading that took over 10
s holds for 10 minutes. The time was not measured.
