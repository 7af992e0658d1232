# A job was not found after a change of folder

**Seen.** After `os.chdir`, a `Job` with a relative `dir` started another cluster, and could remove that one's result.

**Found by** an independent test of the clients.

**Cause.** The path was kept as it was written.

**Fix.** A job, an objective and a failure keep absolute paths.

**Test.** `test_a_job_is_found_from_another_folder`.

**Cost.** None is known, and none was measured.
