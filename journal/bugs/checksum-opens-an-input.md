# A checksum opened another user's input

**Seen.** A job could name any upload by its checksum, which every result prints.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** The ledger knew uploads, and not who had sent them.

**Fix.** Each user has a hold on an upload, which counts only once that user has sent its bytes.

**Test.** `tests/test_access.py`.

**Cost.** Each user sends a shared input once, and each upload is one more entry in the log.
