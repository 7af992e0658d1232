# Kernels read memory that another thread might be writing

**How it showed.** It never did. A vector load may overhang an array, and what lay there could be another array or its header. The lanes were discarded, but a
data race is undefined behaviour. **Found by** the review of 282d52d that listed the known bugs.

**Fix.** An array of over 256 elements has its slack inside its own block. A shorter one is copied to a buffer of the thread's for each call of a kernel, since
slack would be too large a part of its memory.

**Test.** `slack_lies_in_the_arrays_own_block_and_clear_of_its_header` in `crates/ir/src/array.rs`.

**Cost.** A long array takes 256 bytes more. The time of the copies was not measured by itself.
