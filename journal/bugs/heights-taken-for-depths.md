# Heights were taken for depths

**Seen.** An `altitude` of 5 m with `axis = "Z"` was compared with the water 5 m down. So was a height above the bed.

**Found by** a review of the readers, as a lead.

**Cause.** A vertical coordinate counted down unless it had `positive = "up"`.

**Fix.** With no `positive`, one whose names speak of a height, an altitude or an elevation, and of no depth, is refused. Taking its negative values for depths was undone, since they may count from the ellipsoid. One that counts from the sea floor is refused.

**Test.** `test_heights_are_no_depths`, `test_nor_is_a_distance_above_the_bed`.

**Cost.** A vertical with such a name needs `positive`.
