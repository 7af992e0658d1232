# One bad read deleted the only copy

**Seen.** A read that gave a wrong byte once deleted a whole file, and the result with it.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** A chunk with a wrong checksum was removed at once, to make way for a good copy.

**Fix.** It is read twice, and then stays until a good copy replaces it. It is not listed to others meanwhile.

**Test.** `a_chunk_that_reads_wrong_is_kept_but_not_counted`.

**Cost.** A chunk with no good copy takes its room until its result is removed.
