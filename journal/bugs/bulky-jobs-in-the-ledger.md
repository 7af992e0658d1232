# Bulky jobs crashed the controllers

**Seen.** 37 small requests crashed all three, and one crashed again at each start.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** Nothing bounded a job's lists, or the errors that a model words.

**Fix.** Each job, each user's jobs together, and every text in the log have a limit.

**Test.** `tests/test_access.py`.

**Cost.** A job's names, shapes and lists may take 160 KiB.
