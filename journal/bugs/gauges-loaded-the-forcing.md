# Adding gauges, or joining files, loaded all the forcing

**Seen.** Both took about 19 bytes for each packed element, so 20 GB would have needed 190.

**Found by** an independent test of inputs and results.

**Cause.** `with_gauges` loaded every variable of a path, and `combine_by_coords` reads what it joins.

**Fix.** Large arrays stay in their files, a join reads from its pieces, and `ebbtide gauges` copies a few records at a time.

**Test.** `test_adding_readings_leaves_large_forcing_in_its_file`, `test_joined_files_have_every_record_once_and_stay_unread`.

**Cost.** Such inputs need their files for as long as they are used. An array with a valid range, or of plain integers, is still read once in parts, to learn whether it can be decoded.
