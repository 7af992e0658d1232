# Requests outlived their revocation

**Seen.** Requests that were held open, or sent to a node that was cut off, still removed, shared
and submitted.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** The token was checked once, by the node that took the request.

**Fix.** The token goes with each request to the leader, and into the log, whose order decides.

**Test.** `tests/test_access.py`.

**Cost.** A token's name and number in each user's entry of the log.
