# An upload in a single part was refused

**Seen.** The cluster listed part 0 of a small upload as missing, and then refused it.

**Who found it.** An independent test of the command, HTTP and the web page.

**Cause.** An empty proof was read as one empty hash, and only large uploads had parts.

**Fix.** The proof may be empty or absent, and a lone part is checked against the upload's own hash.

**Test.** `test_an_upload_may_have_one_part`.

**Cost.** None.
