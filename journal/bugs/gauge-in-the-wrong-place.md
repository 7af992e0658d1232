# A gauge was put in the wrong place

- **Showed:** `lon (E/W)` reversed every longitude, and `-1.1 W` was east. `within` counted kilometres
  on a grid in kilometres.
- **Cause:** Only the last word of the heading was looked at. Distances were in the grid's own unit.
- **Fix:** All of a heading's words must be known, and a sign beside a direction is refused. Distances
  are in metres.
- **Test:** `test_a_longitude_has_the_sign_that_its_heading_gives` and
  `test_within_is_in_metres_on_any_grid`
- **Cost:** On a grid with only rows and columns no gauge is moved. The message gives the nearest wet
  cell.

**Found by.** The review of 282d52d that listed the known bugs.
