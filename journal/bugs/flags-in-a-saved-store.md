# Flags in a computed array that was saved in Zarr became values

**Seen.** Sea ice with the flag 254 was scaled by xarray and saved in a store. The flag was read as ice.

**Found by** a review of the known limits.

**Cause.** Floats with a range of bytes or shorts were doubted, but Zarr's attributes have no widths.

**Fix.** In a store, a range of integers that shorts could hold is doubted too, unless it is only a bound of 0. Coordinates have no flags, and are no longer doubted in any format.

**Wrong guess.** Floats with a short range seemed safe to accept if they held no flags. But `[1.5, 2.0]` with the range 0 to 100 is, byte for byte, the file that xarray writes for the flags 150 and 200 at a scale of 0.01. So that refusal stays. For the same reason no fix is possible for a bare `.values`, or for a range of floats, short of refusing all such arrays.

**Test.** `test_a_scaled_flag_in_a_store_becomes_no_value`, `test_a_coordinate_may_bear_a_short_range`, `test_floats_with_a_short_range_are_the_same_file_as_unpacked_flags`.

**Cost.** Ordinary floats in a store with a range such as `[0, 100]` need `valid_range`.

## What no reader can know

Each pair has the same bytes, which a test in `test_valid_ranges.py` shows with the real libraries.

| A file that was computed from flags | An ordinary one | Both are |
|---|---|---|
| Bytes `[80, 254]` at 0.01, over 4, with the range `[0.0, 1.0]` | `[0.2, 0.635]` | Read, since that is how every array of floats states its range. A bare `.values` has not even the range. |
| Bytes `[50, 254]` at 0.25, saved in Zarr with `[0, 100]` | `[12.5, 63.5]` | Refused until `valid_range` is given |
| Shorts `[150, 200]` at 0.01, with a range of shorts | `[1.5, 2.0]` | The same |

So the first is a limit, which the manual and the README state, and `eb.open` is the way round it. `test_bare_values_with_a_flag_are_those_of_ordinary_data` shows the same of a bare array.

## Narrowing the refusal

Version 0.3.0 read the last two pairs, one of each wrongly. Reading floats with no fill value was tried, since xarray gives one to all that it saves. It was undone: a review saved a mean of flags with `_FillValue=None`, as is usual for a model's inputs, and ice of 1.52 was read.

| Wider rule, judged on paper | Why not |
|---|---|
| Read values that fill much of their range | Ice that is packed as 0 to 250 and saved in percent fills 40% with its flags. A salinity under `[0, 100]` fills 35%. |
| Read floats whose fill value is not NaN | Users often save with a `_FillValue` of -9999. |
| Undo the rule for Zarr | A flag that is silently fitted is worse than a refusal that names its option. |

A reader sees only bytes, so a rule that reads one file of a pair reads the other. `test_a_store_with_a_whole_range_needs_no_word` is expected to fail for that reason.
