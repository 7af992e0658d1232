# The machines of a killed allocation were counted in the next

**How it showed.** After a plain `scancel`, the next Slurm script did not wait for its machines. If they started 10 s apart, a job that fitted them was refused.

**Found by** a tester of operations.

**Cause.** A new leader listed the last allocation's members as up until it had probed them, so the script's count was met at once.

**Fix.** In a shared folder, a machine is listed as up only once this leader has heard from it.

**Test.** `test_the_machines_of_an_allocation_that_was_killed_are_not_counted_in_the_next`.

**Cost.** When another node takes the folder over, the rest are listed as down until their next heartbeat.
