# `eb.open` crashed on times in months

**Seen.** A climatology gave xarray's `ValueError`, whose advice named an option that does not exist here.

**Found by** an independent test of inputs and results.

**Cause.** All times went to `decode_cf` unguarded.

**Fix.** Times that cannot be dates stay numbers, as they do for a path. As observations they are refused by name.

**Test.** `test_months_stay_numbers`.

**Cost.** None is known, and none was measured.
