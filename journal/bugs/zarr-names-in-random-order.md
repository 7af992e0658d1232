# A Zarr store listed its arrays in a random order

**Seen.** One command got a new job id on each run, a saved program refused its own store, and a
misfit was 5 or 9 by chance.

**Found by.** A tester of the clients.

**Cause.** Zarr lists arrays as its threads find them. The order went into the program, and chose
the layout of axes that are not time, y or x.

**Fix.** The arrays come by name, or in the order that `ebbtide gauges` noted in the store. A
program that noted any order of the same names takes the store. A dataset that the user has picked
from a store keeps its order, since sorting that too would have reordered `ds[["temp", "salt"]]`.

**Test.** `python/tests/test_layouts.py`.

**Cost.** A store that xarray wrote may have another layout than its NetCDF twin, if its largest
arrays disagree on the order of such axes. The order was never stored. Logbooks keep their format.
