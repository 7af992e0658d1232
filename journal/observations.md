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

## The corner cases of tables, as of 0.3.0

The manual leaves these to the messages that refuse them.

Other columns are ignored, unless `columns` names them or they may bear on the readings. An `id`
that only numbers the rows names no station. In a table with no `eta` or `salt`, every column of
numbers is a quantity, under its own name. A table with no headings is one station's times and
levels. It is refused if its title or its file's name tells of another quantity, by name or by unit,
and so is one with a column for each station.

A workbook's cells are read with the unit, the zone or the hemisphere that their format shows, and
refused if it shows another sign or scale. A comment on a title, or on the heading of the times or
the readings, is a note. Any other that may bear on the readings is refused, and so is a formula
that no spreadsheet has computed.

Cells may be separated by commas, semicolons, tabs or spaces, in UTF-8, UTF-16 or Windows-1252.
Decimal commas, titles, `#` notes, a row of units, and rows that are out of order or repeated are
all read. A row with `#` before it is left out, but `#2` may name a station. A row may leave out its
last cells, but is refused if the file breaks off in it, or its last number is like those of the
next column. So is a name, a zone or a unit that is first stated between the rows.

A gap is an absent row, an empty cell, or a word such as `NaN`. So is a usual mark, such as 999,
-9.99 or -32767, that is far from its station's other values, or that is beyond them and reached by
a leap. A mark that could be a reading too needs `missing`. A level that is over 30 m from the rest
of its station's is refused, unless `missing` lists it.

- Levels need `positive` if their heading or any note has a word such as `below`, `bgl`, `depth` or
  `distance`, even in `Stage below Lock 7`. That option settles what the words mean. Read tables
  that count different ways apart, and pass on a list of the results.
- A reading has no depth, so a model compares them all with one layer, and the coastal model with
  the surface. Readings other than levels need `depths` if a note or a column speaks of depth, as
  `z` and `pressure` do. Keep only that layer's rows.
- An abbreviation such as `PST`, or `local time`, needs a `zone` that agrees with it.
- A column that is not read, but seems to hold zones, units, offsets, flags, several gauges' names,
  one quantity's own times, or a part of the time or the position, must be named with `columns`. A
  column `datum` names the datum. Heights in it are not applied, and need the option `datum`.
- A flag in words, such as `good` or `suspect`, needs no explanation, but `?` and `*` do. An empty
  flag keeps its reading, except under a heading such as `valid`, where it needs `good`.
- A longitude counts west only under a heading such as `lon (W)` or `lon (west positive)`, or with a
  `W` after it.
- A spreadsheet's serial numbers, headed `time (days since 1899-12-30)`, are times on the clock. Any
  other count is refused if the clocks change in it, unless its date ends in `UTC` or an offset.
- A data frame whose times are all at midnight has daily means if they are headed `date`. Otherwise
  it needs `mean_over`, unless they are marked as UTC.
- `06:00-07:00` may be a span of time, and needs a `T` before it if it is meant to end in an offset.
- A year of two digits is refused if it would be after next year.
- These times are refused as ambiguous: `21-06-13`, `12.50`, and the hour that comes twice in autumn
  unless the rows are in order. A heading such as `date (yy-mm-dd)` or `time (hh.mm)` settles the
  first two.

A station is one record, however many tables hold it. Names are matched in any case, and tables with
no name are matched by position. Its tables must agree on its position and datum. If one states a
unit other than metres or a zone other than UTC, the rest need theirs too.

Coordinates with two axes come before those with one, which are then only nominal. Where several
could serve, the mask's `coordinates` attribute chooses, or the inputs are refused. Coordinates may
have holes over land, filled with NaN or a constant. A gauge in such a hole is on land. A gauge is
in the cell with the nearest centre, unless the `bounds` of a coordinate with one axis put it in
another. They count only if they lie around its points.

Every gauge that is off the grid or on land is named. A gauge on a quay often falls in a land cell:
`within` moves it to the nearest wet cell, if that is within so many metres. Coordinates `y` and `x`
that state no unit are taken to be metres. On a grid with only rows and columns no gauge is moved.
