# A place's unit or minutes in another column were passed over

**Found by.** An independent test of the clients.

**Seen.** With a column `depth_unit`, 50 ft were placed at 50 m. With `lat_minutes`, 1 degree 30 minutes was placed at 1 degree.

**Cause.** Only a point's time was searched for parts in other columns.

**Fix.** A column that is named after a place is refused if it gives another unit than the one in use, its minutes or seconds, or a southern or western hemisphere.

**Test.** `test_a_part_of_a_place_in_a_column_of_its_own_is_not_passed_over`.
