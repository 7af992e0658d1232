# Some arrays stayed as they were while the maps beside them were flipped

**Seen.** With a file from north to south, each of these was paired upside down, with no message.

- A map on axes with unknown names, such as `dim_0` or `lat1`, the second axis of a matrix over
  `lat` and `lat2`, and a list of `DataArray`s.
- A `DataArray` that the model used directly, as in `Grid(wet=ds.mask)`.
- The two ends in `lat_bnds`, so that every cell's height was negative.
- `objective.free`, and the order of an objective's vectors.

**Found by.** A tester of the clients.

**Cause.** Only plain inputs were held against the flipped ones. The objective gave out its own layout.

**Fix.** The first two kinds are refused, in `files/strays.py`. Bounds are flipped if they lie around
their cells and fall. `free` and the vectors follow the input as it is stored.

**Limits.** A NumPy array that a model closes over is refused if it is a map as that is stored, or its
mask. Any other carries nothing to go by, and is taken to be in the model's layout.
No rule can do better. With latitudes of 52, 51 and 50, `ds.lat.values - 50` and a sponge that a model makes as `2.0 - np.arange(3)` are the same
bytes, and only the first must be flipped. A row `ds.w[0]` is likewise `ds.w.sel(lat=52)`, which a model may rightly use as its northern boundary.
For the same reason a mask that a model makes is refused if it equals a stored one: to take it would let `ds.mask.values` through upside down.

**Test.** In `test_layouts.py`, those from `test_the_bounds_of_a_flipped_coordinate_rise_too` on.

**Cost.** An objective's vector that was kept from an earlier version has another order, if its input
is stored flipped or transposed. A model that changed the sign of such heights itself must stop.
