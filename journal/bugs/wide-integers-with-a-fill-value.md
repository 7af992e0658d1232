# No 64-bit integer with a fill value could be read

**Seen.** A mesh's table or a time in `int64` was refused with an overflow.

**Cause.** The fill was compared modulo 2**64 as a NumPy integer, which cannot hold that.

**Fix.** It is compared as a Python integer. Values beyond 2**53, which would round once a gap makes
them floats, are refused.

**Test.** `test_wide_integers_with_a_fill_value`.

**Cost.** None.

**Found by.** The review of 282d52d that listed the known bugs.
