# A node forgot SIGTERM

**How it showed.** When a shared folder's controller stopped first, other nodes stayed for good, and held the Slurm allocation.

**Who found it.** The review of 282d52d that listed the known bugs. A tester of clusters met it once in 18 ordinary ends of the script.

**Cause.** Each life of a node listened for signals afresh, so one that came before or during a succession was lost.

**Fix.** One thread listens for the whole process, and ends it after 28 s if nothing else has.

**Test.** `test_a_node_that_is_between_two_controllers_stops_on_a_signal` in `tests/test_identity.py`.

**Cost.** One idle thread.
