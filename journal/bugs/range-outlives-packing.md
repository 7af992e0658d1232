# A valid range outlived an array's packing

**Seen.** After `ds.ice.fillna(0)`, the flags for land and coast in packed sea ice reached the model as concentrations of 2.5.
With a range in 64-bit integers, valid depths became NaN. A list of `netCDF4` variables lost its masks.

**Found by** a tester of the clients.

**Cause.** xarray drops the packing and keeps the range, which is in stored numbers. The guard looked only at values outside that
range, and let them be missing if the file had them at all, valid or not.

**Fix.** A value may become NaN only if the file calls it invalid. An unpacked array that has such a value of a packed variable
with the same range is refused. Each part of a list is made an array before its mask is looked for.

**No fix for the rest.** An array whose coordinates do not name its file either has nothing that shows the packing. Refusing all floats with a range in
integers would refuse `{"sst": ds.sst.fillna(0)}`, which is right.

**Wrong guess.** The first fix still took one valid depth that was far from the others for a mark. A second tester showed that it
missed `ds.fillna(0)`, after which only the coordinates name the file, and a mean of flags, which is off by rounding.

**Test.** `test_flags_outside_a_packed_range_do_not_become_values` and those after it, in `python/tests/test_stored_values.py`.

**Cost.** The file is opened again, and the variable is read in parts if the array has values on both sides of the unpacked range. That was not timed.

**Left by the fix.** A sum of valid values that equals a flag is refused, where it was read before the fix. That is loud, and the bug was silent, so the fix stays.

## After joining or arithmetic

**Seen.** A third tester showed that joined files keep only the first one's name, so a later file's flags passed. So did the flags in
`ds.sst - 273.15`, and in `ds.ice / 100`, which need not be packed.

**Fix.** `files/flags.py` pairs the array's cells with its file's, by their coordinates. If three or more numbers show that it is the file's values scaled and shifted, apart from one number
that was put in, that is undone in all its cells. It is refused if one then lies outside the range, and all are numbers that the file could store. Zero and the numbers that were seen to be put in do not count.
An array that shares no cells with its file is taken as unchanged, if few of its numbers are outside.

**Test.** Those from `test_a_flag_of_a_later_file_does_not_become_a_value` on. That one asked for NaN. It now asks for a refusal, as the others do, since the number may be the user's.
Seven kinds of file with no flags, in two calendars and after 33 kinds of change, had no new refusal.

**Cost.** Up to a million cells are read again for each array in memory that has a range. For 31 million cells that took no time that could be measured, and 0.8 s more for an anomaly.
Sixteen million took up to 13 s. A sum or a filled number that passes the range is refused if the shared cells do not show the change.

**No fix for the rest.** A flag that has gone into a mean, or through a curve such as `sqrt`, gives a number that valid values or `where` could have given too.
With no shared cells, nothing shows what the factor was. A later file's flag of 0 is what `fillna(0)` gives.

**Caused by the fix.** A tester of the fix found that `sst - profile` was refused, since its deeper layers passed for later files. Layers that are the first one plus a number are now
left out, as `test_a_profile_may_be_taken_from_a_packed_map` shows. It also made a [crash](held-file-with-text-crashed.md) common.

**Open.** That tester found two more. An added border of -1 is refused, since a later tile's flag looks the same. A later file's flag passes if gaps were filled from a climatology,
since numbers that the file could not store are the only sign of arithmetic there. Dropping that sign would refuse right arrays, and was not tried.

**Since then.** [A rule](../files-by-rule.md) has replaced the guesses described here.
