# Real files: axes, gauges and provenance

Timings are from a 32-core machine that was shared with other work, at the load given.

## One layout for the model

Axes were taken as they were stored. Two inputs in different orders were refused, but a whole file
that was transposed or flipped ran without a word, with the wind and the Earth's rotation acting on a
mirrored sea.

| Option | Why not, or why |
|---|---|
| The model declares its axes | A saved program would have to carry the declaration, and every model that forgot it would stay wrong. |
| Refuse all but one layout | Safe, but north-first files are common and not ambiguous. |
| Turn every input to time first, y and x last, all rising, and turn results back | Chosen. It depends on no model, so a traced program takes any layout. |

Turning has its own traps, and each is a refusal: a row number on a flipped axis could count from
either end, and a plain array beside a turned one could be in either layout. A grid with only 2-D
coordinates is not flipped, since its velocities and staggered points follow its axes.

The coastal model's checks of units and of times run while it is traced. A traced model that is later
given other files does not repeat them.

On a GEBCO grid of the Øresund, the transposed copy and both flipped ones give the original's bits. On
the Salish Sea's rotated NEMO grid, the transposed copy does, and the flipped ones are refused.

### Staggered axes

Only axes with a known name were flipped, so `lat` turned and `lat_v` did not, and velocities met the
wrong cells. More names would not end that. An axis now has twins, found by length and by which
variables share it. Its own coordinate decides if it has one. If not, it follows its twins where its
name says that it is y or x, and is refused otherwise. That rests on reasoning and on made-up grids.

## Stored values

The valid range and NetCDF's default fill were unpacked by our own arithmetic, which knew nothing of
`_Unsigned`, took the range of packed floats for an unpacked one, and listed four types.

| Option | Why not, or why |
|---|---|
| netCDF4's masked arrays | They serve neither Zarr nor a dataset that xarray has opened, so a second decoder would remain. |
| Pack the values again, and compare stored numbers | A value that was changed in memory may not fit its old type. |
| Put the limits and marks through xarray's decoder, as the values are | Chosen. There is one path and no unpacking of ours. In a test, 150 random packings give what netCDF4 gives. |

Zarr 2 keeps its default fill of 0 and xarray's `_FillValue` of 0 in the same field. Either reading
is silently wrong for someone. xarray consolidates a store by default and Zarr does not, so zeros are
refused in a consolidated store and are values elsewhere. A store that xarray wrote with a
`_FillValue` of 0 and without consolidating is still misread.

SciPy found a cut classic file, but cannot read CDF-5. NetCDF itself reports a read past the end of an
image in memory. That alone refused 7 of 16 whole files, all small, since the library reads ahead of
the header. So a small image is padded with ones, and each variable's last value is compared with
the file's. The first version of that read the padding as counts when the header was cut, and the
tests took 170 s. Such a header lists no variables, which is now checked first.

## Meshes with mixed faces

No value for an absent corner is right for every model. Repeating a node suits fluxes along edges and
spoils sums over corners, and zero does the reverse. So `at_corners` asks the model for one.
`start_index` is applied in `Mesh` and not on loading, since a model may already subtract it.

## Readings in time

| Option | Why not, or why |
|---|---|
| Interpolate the readings to even records | It invents values, needs a rule for how long a gap may be, and makes a reading's weight depend on the records. |
| Interpolate the model between steps | It needs the last step's samples in the state. In an explicit model, a wave takes at least a step to cross a cell, so it gains less than taking the nearest cell loses. |
| Each reading once, at its nearest step | Chosen. With readings on the old records' steps, it gives their bits. |

These were settled by reasoning. The inputs hold positions and seconds, not cells and steps, so they
survive a flip, a crop or a new time step. They are a list of readings: an array of all times by all
gauges grows with the square of the gauges when their clocks differ.

Dates with no time of day are daily means. Comparing those at midnight would have scored the tide
against a mean, so the model sums its samples over each day, in its state.

Each rank scores its own gauges, with no messages. That was expected to be cheaper than collecting
them on rank 0, and at first it was half as slow again. The adjoint of a squared error needs the
sample. A sample that came in a message is kept, but a local one was computed again, and with it both
steps of a group. A message to oneself would have hidden that. Instead, a branch's few samples of a
computed field are now kept, in any model.

| 192 x 128 x 8, 2,000 steps, 16 ranks on 2 threads, 200 gauges: both sweeps | Before, 7 runs (load 60 to 100) | After, 5 runs (load 95 to 200) |
|---|---|---|
| Rows and columns, the model before it took tables | 4.8 to 5.5 s | 6.0 to 14.9 s |
| Rows and columns | 4.8 to 5.3 s | 5.7 to 17.1 s |
| The same as a table | 7.4 to 8.1 s | 5.8 to 16.5 s |
| A table with readings on every step | 7.7 to 8.1 s | 5.8 to 11.1 s |

The second column is too noisy for more than its least times. The profile agrees with those:
the table's adjoint no longer has a second large kernel.

## Tables

Five small tables were saved again in 244 ways, as people and spreadsheets do. The first reader
misread one, making the year 0 of full-width digits, and dropped a row that began with `#DIV/0!` as a
note. It took valid UTF-8 for Windows-1252, since its library guessed by statistics, so the order of
encodings is now fixed. Now none is misread. One ordinary form is still refused: a table with no
headings whose years are written with exponents.

A number such as -999 is a gap in metres and a fair level in millimetres, so it counts as a gap only
far from its station's other values. No reader can tell feet from metres, and the manual says so.

Trying the real samples showed two more faults. NetCDF reads zeros past the end of a classic file, so
half a GEBCO file ended in flat land at sea level. And a file stayed open for as long as anything referred to
its inputs, such as a notebook's last error, so it could not be mended and written again.

## Provenance

It is stored with the result, from the hashes that the job already has, so fetching by id gives the
same as running. It holds no time, so the same job saves the same attributes. In an `.npz` it is one
more array: the archive's comment would disturb no script, but nobody would find it.

## Leaving the embedded cluster's folder

The last client waited at most 250 ms for the node to stop, because a node with submitted jobs never
would. Deleting the last checkpoints of 512 ranks can take longer, so `rm -r` met a node at work. The
node now says whether it stays, and the client waits for that or for its end.

| From the saved result to the command's end | Four runs each |
|---|---|
| 4 ranks, no checkpoint | 8 to 10 ms |
| 512 ranks, files deleted one by one (load 100) | 0.77 to 1.99 s |
| 512 ranks, on 16 threads (load 95 to 150) | 0.54 to 1.19 s |

Alone, deleting 1,024 synced files took 0.32 to 1.30 s on one thread and 0.07 to 0.21 s on 16. What
the rest of the wait is spent on was not measured.
