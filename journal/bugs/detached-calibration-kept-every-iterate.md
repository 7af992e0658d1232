# A detached calibration kept the inputs of all its gradients

**Seen.** After a calibration of 26 gradients, the store still had all their parameter values, on
three machines and in no quota. They stayed for an hour, so large parameters could fill the disks.
The manual says that the next job of a series replaces them.

**Who found it.** The seeded storm on small disks, by adding up what the store held.

**Cause.** A saved job hands its line on only if no other job of the line is unfinished. The search
itself has the program and series of its gradients, and so always was.

**Fix.** A search does not count. Its gradients still inherit no turn, since a search
that never ends would then keep its owner's other jobs waiting for good.

**Test.** `test_every_accepted_job_is_saved_and_leaves_nothing_behind`.

**Cost.** None is known. Commands that earlier releases logged keep their meaning.
