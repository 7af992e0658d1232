# Flags in a computed array that was saved in Zarr became values

**Seen.** Sea ice with the flag 254 was scaled by xarray and saved in a store. The flag was read as ice.

**Found by** a review of the known limits.

**Cause.** Floats with a range of bytes or shorts were doubted, but Zarr's attributes have no widths.

**Fix.** In a store, a range of integers that shorts could hold is doubted too, unless it is only a bound of 0. Coordinates have no flags, and are no longer doubted in any format.

**Wrong guess.** Floats with a short range seemed safe to accept if they held no flags. But `[1.5, 2.0]` with the range 0 to 100 is, byte for byte, the file that xarray writes for the flags 150 and 200 at a scale of 0.01. So that refusal stays. For the same reason no fix is possible for a bare `.values`, or for a range of floats, short of refusing all such arrays.

**Test.** `test_a_scaled_flag_in_a_store_becomes_no_value`, `test_a_coordinate_may_bear_a_short_range`, `test_floats_with_a_short_range_are_the_same_file_as_unpacked_flags`.

**Cost.** Ordinary floats in a store with a range such as `[0, 100]` need `valid_range`.
