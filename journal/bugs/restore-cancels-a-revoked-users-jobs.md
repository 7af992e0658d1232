# A restore cancelled the earlier jobs of a user who had since been revoked

**Seen.** A backup held a running job. Its user was then revoked and given a new file. After the folders were put back, the job was cancelled.

**Who found it.** A tester.

**Cause.** A ledger that gets a revocation back cancels what void tokens have brought in meanwhile. It took all of that token's jobs for such.

**Fix.** It cancels only those that came under the present leader, or that are dated after the revocation.

**Test.** The scene `restored job`.

**Cost.** If the clock is set back and the leader changes too, a job that a void token brought in may run. Its user still cannot fetch it.
