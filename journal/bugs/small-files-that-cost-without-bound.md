# Small files cost time and memory without bound

**How it showed.** An `.npz` of 133 bytes hung the command and a node's converter. One of 498 KiB took 4 GB, and so did a small program
that listed 20 million ranks.

**Cause.** The parser of `.npy` headers backtracks, so its time doubles with each open bracket. Arrays were unpacked before their shapes
were compared with the program's. The count of ranks was checked after the table had been built.

**Fix.** A header is parsed only if it is within NumPy's 10,000 bytes and has at most three brackets, as that of any plain array has. A
shape is checked, and held to the limit for an input, before a byte is unpacked. The table of ranks stops at the limit.

**Test.** `tests/test_strangers_files.py`.

**Cost.** None was measured. A deflated program that is within every limit can still be about a thousand times its size in memory.

**Found by.** The review of 282d52d that listed the known bugs.
