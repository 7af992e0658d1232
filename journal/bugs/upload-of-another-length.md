# An upload of another length gave a wrong result

**Seen.** A short input was padded with zeros, and a claim of one byte passed any quota.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** Only the hash was matched.

**Fix.** A hold has the true length, no more may be sent than was reserved, and an input's chunks
are held to their lengths.

**Test.** `tests/test_access.py`.

**Cost.** Nothing that was measured.
