# A store was emptied, and a restart replaced, through a URL

**Found by.** An independent test of the clients.

**Seen.** A store on S3 that was opened with `eb.open` and saved over itself lost every unread array. A result also replaced its own inputs if they were given as `file://`.

**Cause.** The guard that loads unread arrays first, and the one that spares inputs, compared only local paths.

**Fix.** `place_of` knows a file by its protocol and its path, however those are spelt, and both guards use it. A remote store follows writes by `region` as a local one does. One store that is reached by two protocols, such as S3 and HTTP, is still two places, since nothing links them.

**Tests.** `test_a_store_may_be_saved_over_itself` and the next in `tests/test_urls.py`, and `test_a_file_is_known_by_its_url`.
