# Comparing observations with the right thing

Eight small inputs gave wrong numbers with no message. The choices below were settled by reasoning and
by those cases. Nothing here was timed.

## Pairing errors with weights

`error()` packed the readings that were due to the left, so after a gap a weight for each gauge fell on
another gauge: 10,001 in place of 2 on one rank.

| Option | Why not, or why |
|---|---|
| Keep the packing, and offer `error.gauge` to index weights with | The obvious code would still be wrong, and still broadcast. |
| A dense table of steps by gauges | It grows with their product when clocks differ. |
| A leading axis for a gauge's several readings in a step | The shape would depend on the table, and `weights @ error` with it. |
| Always one element for each of the rank's gauges, found by a search of sorted keys, with a loop over a gauge's several readings | Chosen. |

Every rank takes the turns of the whole table, not only its own. Otherwise a term that is not zero at
zero error, such as `sqrt(1 + e**2)`, would depend on which gauges share a rank. The price is a few
more branches on ranks whose gauges are not due.

NOAA's `Sigma` is the scatter of one-second samples, and is often 0.000. Taking it for a standard
error would have given calm readings an infinite weight, so its format leaves it out.

## Land

Bilinear weights are shared among the corners in water. Refusing every gauge by a coast would refuse
most real ones, and taking the nearest cell would make the value jump. A staggered point counts only
with water on every side, or an eastern and a western coast would be treated differently.

NEMO fills the coordinates of skipped blocks of land with 0 or -1. Such a neighbour made a cell look
thousands of kilometres wide, so any gauge nearby was inside it. Holes are now found first, and a cell
between two holes borrows the nearest known step.

## Tables

The reader looked for a zone and a unit in a few places, and ignored the rest. It now has two paths.
An agency's file is known by its layout and read by that agency's rules, with no search of its prose:
the USGS writes `retrieved: ... EDT` above times that may be in another zone. Any other table has all its
words searched, and a statement that cannot be obeyed refuses it. The search is still a list of English
phrases, so it cannot be complete: a second round of about 65 invented statements found some 20 more that
were ignored. Unread columns are now judged by their cells and not only by their headings, and a
negative number in a note that is also among the values is suspect in any language. Letting an option choose between two statements was considered
and dropped, since two joined files with different zones would then pass.

Numeric flags are never guessed: 0 is good at NOAA, 1 is good in QARTOD, and GESLA has one of each
sense. Even a column that is all 1 needs `good`.

The layouts were checked against public files and readers of each format, and NOAA's flags against its
own description. The meanings of the Water Survey of Canada's grades, and the USGS parameter codes other
than 00065 and 63160, are from memory. A code that is not listed is refused.

Eight small tables, seven in agencies' layouts, were saved again in 383 ways. Two were misread, both
through full-width brackets in a heading, and are now read rightly. An agency's file whose columns have been reordered is refused.
