# Some flags and errors of observations were passed over

**Seen.** Bad values were fitted beside `cast_qc` with a variable `cast`, `Salt (psu)_qc`, a flag with an axis of tests, a code outside its flag's valid range, a flag that another variable listed, and the flag of a renamed variable. So were a packed quantity's own flags through `eb.open`, unsigned ones, and the mark -1e10. `ssh_sigma_cm` was no standard error. `good=[1]` for one flag turned another's legend round.

**Found by** an independent test of the clients.

**Cause.** A flag whose subject was no quantity applied to nothing. A name was cut at its first bracket. Flags were unpacked by a second formula. A list of good flags was never held against a legend.

**Fix.** A flag about a cast or a station is about whole points, and one that only partly names its subject also covers the quantities that have none. `values.flags_of` unpacks flags for every reader. A list may overrule only what all the flags say.

**Test.** `test_a_bad_value_is_left_out_by_every_route`, `test_a_flag_may_follow_a_unit`, `test_so_may_a_standard_error`, `test_good_for_one_flag_overrules_no_other`.

**Cost.** Some sets need `good` as a dict. Speed was not measured.
