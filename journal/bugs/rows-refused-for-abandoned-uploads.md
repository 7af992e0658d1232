# A job's rows were refused for the uploads of a refused job

**Seen.** A job that fitted its owner's quota was refused again and again, though she had no results to remove.

**Found by** a tester of operators' acts.

**Cause.** Abandoned uploads made way only when a job was submitted. On an idle cluster the size of its rows is known only later, when it is planned.

**Fix.** They make way then too, and for the size that an earlier attempt has found.

**Test.** `test_they_make_way_for_the_rows_that_a_job_will_record`, which failed before. No cost is known.
