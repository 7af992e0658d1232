# A power of an infinity failed if its exponent is an input

**Seen.** `K0 / (1 + 5 Ri) ** n` failed where there is no shear. The second release was right.

**Found by.** A tester of the last fixes.

**Cause.** The fix for infinities took any exponent that is no literal for a root's.

**Fix.** The exponent is tested as the job runs, at the square that would drop the mark, so it acts as a written one does. If cells have moved between the two, as in an
average, any root among a rank's exponents counts for all its cells. If the square is reversed where the exponent cannot be read, as when a loop computes it later, it is
still taken for a root's. Such a job may fail, but is not wrong.

**A second bug.** `sqrt(1 / (1 + 1 / z**2))` counted no kink at 0, since a quotient of positive numbers was taken to be positive. Nothing that an infinity can make zero is now.

**Still open.** `1 / (1 + (K / x)**2)` fails at 0, with any exponent, though its slope is 0 and 282d52d gave that. A mark does not know how fast its infinity grows. Dropping it at
such a power would be wrong for `log(x)**2` and `sqrt(1 / x)**2`, so the order has to be followed from the division. That was not tried. It has an expected failure.

**Tests.** `test_an_exponent_from_data_acts_as_a_written_one` and those after it in `python/tests/test_infinities.py`.

**Cost.** None in a quick kernel, but for the count of kinks at such roots.
