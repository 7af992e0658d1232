# Files are read and replaced by rule, not by guess

## The problem

Five kinds of ordinary use went wrong with no message at 01e2a2c. Each had a guard that guessed, and each guess had a case that it missed and one that it refused wrongly.

| Use | What happened | The guess |
|---|---|---|
| `--out` names a file that the model reads with `netCDF4`, or any file that is not the job's | The file was lost. | It is precious if it has groups, or an array with an input's name. |
| A mask, a row number or `cos(lat)` is made from a north-first file | It was paired with the flipped inputs. | Digests of each input's values and masks, and lengths of outputs |
| `ds["u"] *= 100` is saved | Values past the old range became NaN. | Spikes are few, and far from the rest. |
| Packed sea ice is coarsened | Flags were averaged in. | A line fitted between the array and its file |
| A Zarr 2 array marks gaps with 0 | They were read as zeros. | Signs that xarray wrote the store, and zeros far from the rest |

## What an output replaces

It replaces an empty file, or an earlier output of its kind that the job does not read. A result is known by its `misfit` and its provenance, which every release has written. The command
checks before the job starts. That costs one more start of Python if a NetCDF or Zarr file is in the way.

| Option | Why not |
|---|---|
| Watch Python's own `open` with an audit hook | It came first, and missed `netCDF4`, which opens files in C. An earlier result that a model read with it was replaced. |
| Watch with fanotify, which says who opened the file | Without privileges it needs Linux 5.13, and hides the ids of a model's child processes. |
| List a result's arrays in its provenance, so that one with additions is spared | Earlier releases' results have no list, so they could never be replaced. |

The kernel now tells, through inotify, whether the output is opened while the model is imported and traced. That was first turned down because it does not say who opened the file, so a look at
last week's result would fail a calibration. But a model reads files only while it is traced, which takes seconds, and a wrong refusal then costs only a second try.

A result that a user has added to was still replaced, until [it got such a list after all](bugs/additions-to-a-result-were-lost.md).

**Wrong guess.** Raising from the audit hook seemed enough. xarray catches that while it chooses an engine, and reports that it has none.

## Flipped axes

| Rule | Sound | Cost |
|---|---|---|
| Never flip | Yes | Every stencil and the coastal model would have to handle both directions. |
| Every model of a flipped file calls `eb.axes_rise()` | Yes | It refuses the manual's first example, where nothing can go wrong. |
| Only a model with a plain array, a row number or an unnamed output calls it | No | `dy = np.diff(ds.lat)[0]` is negative, and is only a number. A difference over it has the wrong sign. |
| **Only a model that works cell by cell need not call it** | Yes, but for weights that depend on `comm.rank` | A symmetric stencil, or `u[0]` for the top layer, needs the word too. |

The last was chosen. NumPy's functions are allowed by a list, so a new one needs the word until it is added. The tracer notes the first line that can tell the ends apart, and the check comes after the
trace, when it is known which inputs were read. Transposed maps count as flipped, since the digests had guarded square ones. A series that only has its time moved first does not count.

At first nothing checked the word. So a model that had it and also used `ds.h.values` was wrong, where the digests had refused that one array, though not its square.

| Check of the word | Why or why not |
|---|---|
| Refuse every plain array | It refuses `np.cos(np.asarray(inputs["lat"]))`, which is the right way, and the coastal model. |
| Trace again with sorted inputs, and compare | What was made outside the model is the same in both traces, so they always agree. |
| **Refuse the arrays that the model holds before it is traced**, if they may lie along a reordered axis | Chosen. What it computes from `inputs` is in the right order already. The walk over closures and globals exists, to find side effects. |

It wrongly refuses a plain array that was made from a sorted copy, or whose length is a reordered axis's by chance. Sorting the inputs settles both.
**No check is possible** of a row number or a spacing: `row = 4` is the same integer whichever end it was counted from. That part is a declaration, and the manual says so.

A gauge table's title is the same kind of limit. `Water level under surface` counts down, and one more word in the list would find it, but not the next wording or language. The only sound rule is to ask for `positive` with
every table that has a title or a note, which is nearly all that agencies publish. It was not taken, and the manual tells users to check the sign.

## Values outside a valid range

`[0, 1, 2, 40]` doubled and saved is the same file as a record with a spike of 80, so only the user can say which it is. Stated flags, customary marks and bytes need no word. Any number above 1e9 used to be a mark,
which a change of units reaches. Now it must be a power of ten, an integer's limit, or above 1e19.

In Python the word belongs to `eb.open`, and not to each of the functions that take inputs. It is needed before any arithmetic, and that is where it is given.

## Flags

An array in memory that bears a range is held against the files that xarray names for it. If one has flags, the array must still have its encoding, and hold only numbers that the file has. The second test is for
`ds["ice"] /= 100`, which keeps the encoding and moves the flags inside the range.

The whole of the file's array is read to learn that it has no flags. For one part of a record of 104 million cells, on a loaded machine:

| Opened by | Seconds, in three runs |
|---|---|
| xarray, at 01e2a2c, which read only the shared cells | 0.03, 0.03, 0.03 |
| xarray, now | 1.32, 0.53, 0.54 |
| `eb.open` | 0.02, 0.02, 0.01 |

**What was given up.** The fitted line also found a flag in a later one of joined files, if the first had none and the array had only been filled, scaled or shifted. Eleven such test cases were refused, and are now taken as they are.
A flag of 2.54 after `fillna(0)` is the same number as a sum of three valid concentrations. Refusing every computed array would be sound, but would refuse all arithmetic on joined files that have no flags.
A value outside the range that the array still bears does need the word, joined or not.

A saved mean often does show what it is. xarray writes `ice.mean("time")` as floats of up to 2.54, with the range 0 to 100 and the flags 251 to 254 of the bytes, and those were read as values.
CF gives flags the type of their array, so that file is now refused. A coarsened dataset is packed again, and its mixed cells were taken for flags, as any byte outside the range was. They now are only if the array lists no flags.
The price is a word for floats whose writer gave integer flags.

Otherwise **no fix is possible** once the file is no longer named: a mean with a flag in it is a number that valid values give too.

**Wrong guess.** `eb.open` first left plain integers to xarray. A test against `netCDF4` showed that cells that were never written then became values. They are now refused there, since an unread array's type cannot depend on its values.

## Zeros in Zarr 2

See [zeros-in-zarr-2.md](zeros-in-zarr-2.md).

## The least versions

`make test-oldest` installs exactly the least versions, and runs the tests of files.

| Package | Was | Is | Why |
|---|---|---|---|
| xarray | 2025.1.1 | 2025.11 | Arithmetic dropped the range, so nothing showed that there were flags. |
| pandas | 2.2 | 3.0 | With 2.2.2 and 2.3.3, a coordinate with a zone was saved as bare integers. |
| Zarr | 3.0 | 3.1.2 | A consolidated store listed its arrays in any order. |
| Beautiful Soup | 4.13 | 4.13.5 | An empty table was read as the text `b''`. |
| netCDF4 | 1.7 | 1.7.2 | There is no 1.7.0 to install. |

## The corner cases, as of 0.3.0

The manual leaves these to the messages that refuse them.

- A classic NetCDF file that was cut short is refused, where NetCDF itself would read zeros. Zarr
  leaves out a chunk that holds only its fill value, or zeros if it has none, so a lost chunk is
  read as that. Copy a store whole.
- An array of Zarr's or HDF5's own in a dict is refused if it is packed or has marks. So is a
  `netCDF4` variable whose decoding is off. Give its file's path.
- A file that is replaced between the reading of its header and of its values is refused.

A `valid_range`, `valid_min` or `valid_max` is in the stored numbers, unless it is in floats and
they are integers.

xarray's own readers leave flags as numbers, which a mean then mixes in. So an array that has been
changed is refused if the file that xarray names for it has flags. Ebbtide reads that file's whole
array to find out. It cannot see flags from a file that is no longer named: a later one of joined
files, or the source of `ds.ice.values`, of an array that was taken out of its Zarr dataset, or of a
computed array that was saved. Such numbers are taken as they are. But a saved array is refused if
its `flag_values` show that it was computed: they are integers and it holds floats, or it has other
values outside its range.

| A model that uses | Needs |
|---|---|
| Only arithmetic, sums and extremes, tiles, an input's records and layers, and `eb.Readings` | Nothing |
| A plain array, any other index, a stencil, or another function of NumPy's | `eb.axes_rise()`. The refusal names the first such line. |

With that call, this is still checked:

- A model is still refused if it holds an array from outside itself that may be in the file's order.
  That is a dataset or a `DataArray` whose axes lie another way, or a plain array whose values vary
  and which has an axis within one of a reordered axis's length.

A section or a channel keeps the order of axes that it is stored in, and is refused if its
coordinate falls. So is a series whose evenly spaced `time(obs)` falls. With no map, nothing shows
which other arrays would have to turn with it. A section with its layers last, as in `(lat, depth)`,
is refused if the model could be written for either order. A model shows that it expects the stored
one by reading the input's `dims`, or by shapes that fit no other.

A coordinate may have another name than its axis, as `y(ny)` and `time(obs)` do. An axis that only
lists things is left as it is: stations with their positions or names, observations at uneven times
in no order, or the `i` of a matrix that is no map. The axis of a coordinate's bounds stays last,
and they rise if it is flipped.

A staggered axis, such as `lat_v` beside `lat`, rises too. If it has no coordinate, it is flipped
with its twin, which is the map's axis in the same direction whose length is within one of its own.
An axis of any name counts as y or x if its coordinate lies between the points of such a twin.

These are ambiguous, and are refused by name:

- a map's coordinate that neither rises nor falls, and a time axis that is out of order
- an axis that could be the twin of a flipped one, where no name or coordinate shows that it is
- arrays in a dict that differ in a coordinate, such as their stations' names, by more than its
  direction
- a series or a data frame whose times fall, or whose labels are another input's in another order
- maps that one `Grid` reads, its `wet` and the `mask` of its `Readings` among them, whose
  coordinates are further apart than those of a staggered grid
- maps of one shape and spacing that have the same places in different cells, as from 0 and from
  -180 degrees
- a plain array, or a map on axes of unknown names, beside a named one of its size that is stored
  transposed or flipped
- a `DataArray` in a list, or one that a model uses directly, that does not lie as an input would
- gauges given by row and column, where an axis is flipped

A grid with only 2-D coordinates is never flipped, since its velocities follow its axes. The coastal
model takes x to run east and y north. It refuses a grid whose coordinates run the other way, axes
whose names do not tell, a series whose times are not its steps, a tide whose first date is not the
gauges' `start` or is in a zone such as `CET` that is no offset, and lengths that are not in metres.

An output with no `dims` takes those of the inputs' maps, if it has their shape and is not a list
for each step. Only a time may label the rows of a loop. If those are on different points, it takes
the layout and the axes that they share. If the maps that the model reads are stored in different
ways, it is refused until it has `dims`. The rest are in the model's layout. If an axis is flipped,
they may run along it, as a zonal mean does, so they need `dims` or `eb.axes_rise()`. If slices
differ in a date or a depth, each array keeps its own, but the result's dataset and file have none.

The job reads the files of its inputs. On the command line, it also reads whatever is opened on that
machine while its model is traced, by any library or program.
