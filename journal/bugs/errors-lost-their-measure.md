# An error in per cent was taken for a standard error

**Found by** an independent reading of the latest fixes to the readers, before they were released.

**How it showed.** `Salt (uncertainty, %)`, `Salt (2 sigma)`, and `ssh_sigma_cm` beside a bare `ssh`
became errors in the units of their quantity.

**Cause.** What followed the word was dropped, and an error's unit was checked only if its quantity
stated one.

**Fix.** The rest of the heading is the error's unit, and any such unit must be the quantity's.

**Test.** `test_an_error_in_another_measure_is_no_standard_error`.

**Cost.** A quantity with no unit is refused beside an error that has one.

**What that broke.** The edit left the check of an error's axes unreachable, which a second reading
found: `test_a_standard_error_may_have_no_axis_of_its_own`.
