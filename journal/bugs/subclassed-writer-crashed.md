# Python crashed beside a subclass of `netCDF4.Dataset`

**Seen.** A job on a file with text, which such an object held for writing, ended in a segmentation fault.

**Found by** a review of the known limits.

**Cause.** Only handles of that very class were found, and the file was otherwise opened beside the writer.

**Fix.** The library in C is asked for its handles, and a file that is held is always read through an image. One that a library in C writes to, with no handle to flush, is refused.

**Wrong guess.** Refusing every descriptor that can write would refuse a `NamedTemporaryFile`. Python's own are told apart by not being inherited.

**Test.** `test_a_file_with_text_may_be_held_open`, `test_a_writer_is_flushed_or_else_refused`.

**Cost.** A writer of another library must be closed first.
