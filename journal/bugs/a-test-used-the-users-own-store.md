# The storm's short form used the user's own store

**Found by** a full run of the tests.

**How it showed.** `test_no_promise_is_broken` failed before its first fault, with "the ledger is malformed for format 61".

**Cause.** Its unbroken runs name no folder, so they used the store in the user's cache. An unreleased build had left one there.

**Fix.** The test has a cache of its own.

**Test.** That test.

**Cost.** None.
