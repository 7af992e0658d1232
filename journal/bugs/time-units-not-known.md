# An unknown unit of time turned off a check

**Seen.** An hourly tide in `ms since` or `weeks since` was taken for one value a step.

**Cause.** A unit that was not in a short list counted as no unit. The same held for the units of
`dt` and of lengths.

**Fix.** UDUNITS' prefixes, multiples and longer units are known, and a stated unit that is still
unknown is refused.

**Test.** `python/tests/test_coastal_clocks.py`.

**Cost.** None.

**Found by.** The review of 282d52d that listed the known bugs.
