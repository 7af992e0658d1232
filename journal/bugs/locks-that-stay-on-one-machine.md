# Two controllers wrote one log where locks are local

**How it showed.** On a file system that grants a lock on every machine, two nodes of a shared folder both led, and the log was destroyed.
Deleting `node.lock` had a second node wait for the log for ever.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** The lock alone chose the controller.

**Fix.** Its holder must also make the next numbered `node.tenure` file, once the last one's maker is gone: by its process on this
machine, and by its port on another. Each write of the log checks that file before and after, and a successor works on a copy of the log.

**Test.** The last three tests of `tests/test_identity.py`, and `a_write_does_not_count_if_the_log_has_changed_hands_meanwhile`.

**Cost.** Two opens of a file for each write of the log, and up to 3 s more to take over from a machine that is silent. None of this has
been tried on a real network file system.
