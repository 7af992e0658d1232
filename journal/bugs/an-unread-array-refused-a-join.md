# An array that nobody read, or a rounded coordinate, refused a join

**Found by.** An independent test of the clients.

**Seen.** Files with CF's usual `crs`, an integer that is never written, could be neither joined nor loaded. Files with one grid in two precisions were refused, and so was a NetCDF file whose name did not end in `.nc`.

**Cause.** A join reads and compares every array that lacks the joined axis. Coordinates were compared exactly, and a format was told by its name.

**Fix.** A lone integer that was never written is NaN. An array that cannot be read, or a lone value or a text that differs, becomes one that refuses its reader. Maps that differ still refuse the join, since they show that the files are of different runs. Coordinates that round to each other, or differ by whole turns, get the finest one's numbers. A first version gave them its attributes too, and an independent test then joined hours with days (`test_a_coordinate_with_the_same_numbers_may_have_other_units`). A file is known by its first bytes, and a store by being a folder.

**Tests.** `test_a_grid_mapping_need_have_no_value` and the two after it, and `test_a_file_is_known_by_its_contents`.
