# Marks for gaps became readings

- **Showed:** 9999 among millimetres, 999 cm and -9.99 m were kept, and so was any absurd number with a
  stated unit. `missing` missed single-precision values.
- **Cause:** A mark counted only if it lay further out than the station's whole range.
- **Fix:** A usual mark is also a gap if it is beyond the range and the record leaps to it and back. One
  that is leapt to within the range, or stuck at, needs `missing`. So does an extreme that stands apart
  and is round or repeated. A level 30 m from the rest is refused. Nulls are compared in single
  precision.
- **Test:** `test_gauge_values.py`
- **Cost:** Some tables now need `missing`. A single mark that falls where the tide is anyway cannot be
  told from a reading.
- **Wrong guess:** The usual step was first measured across the marks' own holes, which made it too
  large to show a leap.

**Found by.** The review of 282d52d that listed the known bugs.
