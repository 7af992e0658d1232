# Decimal marks were taken for thousands, and the reverse

- **Showed:** `1,234` m under a latitude of 55.1 became 1234 m, and `1.234` mm beside `987` stayed 1.234
  mm.
- **Cause:** One mark was chosen for the whole table, by a vote in which positions counted.
- **Fix:** Each column has its own. Other columns can make a mark one of thousands only in a small unit,
  and positions never can. In millimetres and centimetres, numbers that all look like thousands are
  refused.
- **Test:** `test_a_position_does_not_decide_the_levels_mark` and
  `test_a_mark_that_may_be_either_is_refused`
- **Cost:** Those tables need `decimal`.

**Found by.** The review of 282d52d that listed the known bugs.
