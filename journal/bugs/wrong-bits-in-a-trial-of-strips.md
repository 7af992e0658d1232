# A variant of the strips gave wrong bits

**How it showed.** In [a trial](../strips.md) each stage took several rows at a turn, and the bits were wrong. Nobody had looked for the cause, so it might
have been in the product too. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** An input's row is copied as late as it can be, for the stage that reads furthest ahead. An earlier stage may read older rows of it, which earlier turns
have copied. With several rows at a turn, that stage ran on into rows that were not yet copied.

**Evidence.** At `0bda5ef`, the tests of several steps and of their adjoints in `same_bits` pass with one row at a turn, and fail with 2 and with 4. With the copy moved before its first
reader, and no other change, they pass with 2 and with 4.

**It went with the variant.** The product takes one row at a turn. `Tasks::read` panics while compiling if a row would be read before it is written.

**Cost.** None, since the product did not change.
