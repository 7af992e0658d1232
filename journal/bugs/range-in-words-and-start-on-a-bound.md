# Two ordinary inputs were refused

**Seen.** A `valid_range` of `"0 to 11000"`, and a start of 0.001 in single precision with an upper
bound of 0.001.

**Cause.** The text was taken for a list of its letters. As a double, that start is a little over 0.001.

**Fix.** Two numbers in text are a range, unless the values are packed, where only a type can say which
numbers it limits. A start that is the bound in single precision is moved onto it.

**Test.** `test_a_valid_range_in_words`, `test_a_start_that_was_rounded_past_its_bound`. **Cost.** None.

**Found by.** The review of 282d52d that listed the known bugs.
