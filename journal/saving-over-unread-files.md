# Saving over a file whose arrays are unread

## The problem

`eb.open` and `eb.with_gauges(path)` leave arrays in their file. xarray's writers empty their target
before they read what they are to write, so saving those arrays over that file destroys them.

## The options

| Rule | Why or why not |
|---|---|
| Hold the file open, as xarray does | It guards only NetCDF-4. With xarray's own reader and a million ones in chunks, that save failed and spared the file. A classic file and a Zarr store both lost every value. It would also stop every other save of the file. |
| Read small files whole, and hold the rest | The largest files would be the ones that are lost. |
| Copy the file when it is opened | Forcing can take hundreds of gigabytes. |
| Subclasses that load first | xarray builds plain datasets from their arrays, and its own `assert_equal` refuses them. |
| A lease from the kernel | It needs a second process and the file's owner, and does not cover a store's removal. |
| **Wrap xarray's writers** | Chosen, since no other rule covers every format and size. |

Changing another library is a cost, so it is kept small. `files/overwriting.py` has all of it. The
writers are wrapped when the first array is left unread, and not when Ebbtide is imported. A write to
any other file passes straight through. Of the arrays in chunks, only those whose graphs hold a
reader of the target are loaded.

Other libraries' writers are not wrapped. A user who empties the file with `netCDF4` is told that it
has changed, when its arrays are read.
