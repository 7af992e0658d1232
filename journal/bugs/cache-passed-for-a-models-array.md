# The built-in model was refused for a file that Python had reopened

**Found by** a full run of the tests, in whose order it happened.

**How it showed.** After an opened dataset had been unpickled and read, `coastal` was refused any
flipped or transposed inputs.

**Cause.** The search for a model's own arrays went through all of Ebbtide, and found its cache of
files.

**Fix.** A built-in model holds no array, and is not searched.

**Test.** `test_a_file_that_was_reopened_is_no_array_of_the_built_in_model`.
It failed only with the oldest libraries.

**Cost.** None.
