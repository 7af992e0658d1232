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

**A fourth review**, by an independent test of the core, found that `positive = "westward"` was passed over again, and `degrees, minus for west` mirrored. Radians
that count west were never turned, and `radians_east` were taken for degrees. Each fix had matched a unit's ending. Now a unit is split into words, and turns
only if the side is all that is left once plain words such as `degrees` are gone. A unit with any other word and only that side is refused.

**Loose words**, such as `Longitude (W)` or `metres off bottom`, were passed over, since wider patterns had mirrored or refused ordinary files. They now only refuse, and only
where nothing else settles the matter: no unit names the side and all values lie from 0 to 180, or the vertical has no `positive` and is called no depth.
The cost is that such a latitude with the comment `South of Bermuda` needs `degrees_north`. The tests are `test_a_direction_in_any_spelling` and
`test_a_direction_in_other_words_is_not_passed_over`.

**A fifth**, an independent review of the readers, found that the split into words mirrored `degrees, - is south` and `deg, S-`, and passed over `DecimalDegreesWest` and `degS`.
It also refused `degrees_east (-180:180)`, and `degrés`, whose last letter became a word. This is mended: a side's minus is told from a range's, and accented words stay whole.
Of 620 generated spellings of units, the first fix read 120 wrongly. The mended one reads none wrongly, and refuses 60.

That review's right files that are still refused have the unit `WGS84 degrees W`, which 0.3.0 read as east, or the long names `Latitude, South China Sea` with plain `degrees`, and
`Sensor depth (1 m off the bottom)`, which it read rightly. Their words may mean a direction. `test_a_place_may_have_other_words_beside_a_direction` is expected to fail.

**What is left.** No list of words is complete, and the only rule without one would refuse every `lon` that has a comment and no CF unit.
Loose words do not overrule `degrees_east` or the name `depth`, since `1 m off the bottom` is an ordinary comment on a right depth. Nor do they count on a map, where
`longitude of the west face` is usual.

**The limit.** Without its prose, such a file has the bytes of a right one, and any prose may be about something else. That does not hold for `units` and `positive`, which are there to be obeyed. Yet `grados oeste` was read as east, and a depth with `positive = "upward"` as downward. An unknown word in either is now refused, for maps too, and `WGS84 degrees W` is read. The test is `test_an_attribute_that_gives_the_direction_must_be_understood`.
