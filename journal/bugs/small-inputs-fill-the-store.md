# Many small inputs filled the store before they were refused

**Seen.** Twenty inputs of 15 MiB were sent to a disk of 256 MiB, and the next job was refused too.

**Who found it.** An independent test of jobs on small disks.

**Cause.** No room was counted for an upload of 16 MiB or less.

**Fix.** All of a job's missing uploads are counted, if they come to more than that together.

**Test.** `test_many_small_inputs_are_refused_before_they_are_sent`.

**Cost.** Such a submission asks every node for its room.
