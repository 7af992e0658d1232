# A multiple of the standard error was taken for the error

**Seen.** Errors with CF's `standard_error_multiplier = 2` were used as they stood, which gives a quarter of the weight.

**Found by** a review of the readers, as a lead.

**Cause.** The attribute was never read.

**Fix.** The errors are divided by it. One that is no positive number is refused.

**Test.** `test_errors_may_be_a_multiple_of_the_standard_one`.

**Cost.** None.
