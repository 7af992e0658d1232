# `good` was ignored if no flag was found

**Seen.** Casts with flags named `QV:SEADATANET`, `salt_flg` or `saltf` were fitted with their bad readings, though `good=[1]` was given. Gauge tables passed over the first two as well.

**Found by** an independent test of the core.

**Cause.** Those names counted as quantities, and a list for `good` was not required to apply to anything.

**Fix.** Observations refuse a `good` that finds no flag. Both readers know `flg`, and Ocean Data View's `QV:`. That one is about the column before it, so among several observed quantities it must be renamed.

**Test.** `test_flags_under_the_names_of_archives`, `test_a_flag_that_goes_by_its_place_is_not_taken_for_every_quantity`, `test_good_must_find_a_flag`.

**Cost.** A script that gives `good` to every set must leave it out for one with no flags.

**What stays.** With no `good`, or beside a known flag, `saltf` or `salt_qv` is a quantity, as the manual says of any other name. `tempf` and `qv` are usual names of quantities. Gauge tables still take a `good` that finds no flag, as they did in 0.3.0, since one call may read many tables.

**That review** also found that the fix broke gauge tables. A lone `QV:ODV` behind another quantity dropped good levels, and a quantity such as `Qv_m3s` was taken for a flag.
Both are mended: a heading that begins with `QV:` is about the column that it names, or else the one before it. The test is `test_nor_does_a_gauge_take_another_columns_flag`.

**A second review** found that this mend passed over `qv_salt` and `QV.ODV`, and gave a flag to the `STANDARD_DEV` before it. Those are mended too, so a quantity that is called `qv_air` is taken for a flag, and refused. The test is `test_but_it_keeps_its_own_however_that_is_headed`.

**Flags of any name.** A dict for `good` now makes a flag of any column, in both readers. Without it, a bare column of numbers under `saltf` has the bytes of a quantity, which is a limit. Two cases do not have those bytes, and were passed over: integers that the quantity lists in `ancillary_variables`, and a column of words such as `good` and `bad`. Both are flags now. Refusing every quantity that a model never reads was not built, since most tables have spare columns. The tests are `test_good_declares_a_flag_of_any_name` and `test_a_flag_of_unknown_name_may_show_itself_in_other_ways`.
