# Levels that count down, and readings from the deep

## The problem

`Water level below X` counts downwards if X is a datum, and upwards if X is a town. Release 0.2.0 (01e2a2c) told them apart by
[patterns for datums and places](bugs/levels-below-with-no-unit.md). `Groundwater level below ground (m)`, `Water level (m bgl)` and `Water level below Amsterdams Peil`
silently kept their sign, and `Stage below I95` was refused. A table that was caught had to be edited.

A column `depth` beside `salinity` was dropped like any other, so a cast at 1, 5 and 10 m was compared with the surface three times.

## Options for levels

| Option | Outcome |
|---|---|
| More patterns | `below Amsterdams Peil` and `below Teddington` have one form. |
| Every table needs `positive` | Sound in any language, but it refuses every table that is read today. |
| A word such as `below`, anywhere, needs `positive` | Chosen. The patterns go, and no file needs an edit. |

It costs 19 tables in the tests the option `positive="up"`. An option serves all tables of a call, so the advice for a well would have turned
over a tide gauge beside it. Hence `"down"` is refused if only some tables have such a word.

## Options for depths

| Option | Outcome |
|---|---|
| Keep them as an input | The coastal model would still compare with the surface, and so would any model written before. |
| Interpolate in `Readings` | It needs the model's layers, which the library does not know. |
| Every unread column of numbers needs a name | It needs no list of words, but refuses `time, salinity, temperature`. |
| Refuse only depths that vary | A mooring at 10 m is as wrong as a cast. |
| A sign of depth beside readings other than levels needs `depths="ignore"` | Chosen. It covers columns, notes, headings and the table of stations. |

## The limit

No list of words understands every title or heading. A table that counts downwards and says so in other words, or not at all, has the same
bytes as one that does not. The option works without the word, and the manual says to check.
