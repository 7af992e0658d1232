# Longitudes that count west were taken to count east

**Seen.** Observations with `positive = "west"`, or a long name or a comment that says so, lay in the other hemisphere. Those in `degrees, negative west` were wrongly turned. A map in `degrees_west` counted east.

**Found by** a review of the readers, as a lead.

**Cause.** Only the last word of an observation's unit was read, and nothing of a map's.

**Fix.** `files/hemispheres.py` answers for both. Observations are turned by `units` or `positive`, unless they have negative values or their attributes disagree. A map is refused wherever its positions are used, since its axis has been laid out to rise, and so runs west.

**What failed.** At first a long name or a comment could turn them too, and a review found the `s` of `latitudes` taken for south. Free text now only refuses, and a side must be of its own axis.

**Test.** `test_longitudes_that_count_west`, `test_longitudes_that_only_speak_of_the_west`, `test_a_position_may_not_count_both_ways`.

**Cost.** A map that counts west must be converted, even beside a table that silently does the same. Only English is understood.

**A second review** found that `degrees N/S` was mirrored, since only the last word of a unit was read. So was `degs`. Now a
unit that names both sides settles nothing. A first fix took only exact units, and a third review found that it read `deg-W` as east. `test_times_and_angles_are_those_stated` has these cases.

**What is left.** Words such as `Longitude (W)` or `metres off bottom` in a name are passed over. Wider patterns were tried first, and mirrored or
refused ordinary files. `test_a_direction_in_other_words_is_not_passed_over` is expected to fail.
