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
own description. The Water Survey of Canada's own page gives its symbols A, B, D and E, and R is in
readers of its archive. Its page on the real-time files calls the grades "future use", so those come
from a reader's copy of its disclaimer: -2 unusable, -1 and 0 unstated, 10 ice, 20 estimated, 30 partial
day, 40 dry, 50 revised. The USGS's parameter codes and their units agree with two public copies of its
list, but for 70386, which was not found and was taken out. Such a series is salinity if its file
describes it so. Copies of its status codes added `Pmp`, `Tst` and `Zfl`. A code that is not listed is refused.

### Turning the search round

| Option | Why not, or why |
|---|---|
| Add each phrase that is found | Every look found a dozen more. |
| Refuse any note with a word that is not known | Every title has the name of a place. |
| Strike out what is understood, and judge what is left | Chosen. |

A heading's brackets, and the value of a key such as `Time zone`, are about one thing, so every word
there must be known. In prose, only a zone's own clause is held to that. Other prose is judged by
words that show its subject, such as `offset` or `mean`, so that part is still a list, and mostly English.
What is left becomes a doubt, which names the option that settles it. A weak doubt, such as `Beijing
time`, yields to a clear statement elsewhere in the table.

Of 57 further invented notes that bear on the readings, the first version passed over 12, and of 63
harmless ones it refused 14. Most of both were then mended. Notes that call a record filtered, predicted
or filled in are still passed over, since no reading can be picked out by them. Three real records read
to the same bits as before, and a table of 300,000 rows took 15.4 s against 15.2 s, in one run each.

Eight small tables, seven in agencies' layouts, were saved again in 383 ways. Two were misread, both
through full-width brackets in a heading, and are now read rightly. An agency's file whose columns have been reordered is refused.
