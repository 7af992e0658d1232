# A valid range outlived arithmetic

**Seen.** `ds.u * 100` kept its range, and all but one of its values became NaN.

**Found by.** A tester of the clients.

**Cause.** A computed array was refused only if all its values were outside.

**Fix.** Any array in memory is refused if it has values outside its range, unless they are
customary marks, are in its file, or are one number that is far from all the rest. Once such an
array is saved, its file states the range, and that is obeyed.

A saved array with xarray's fill value of NaN is refused too, if as many different values are
outside as inside. With fewer, it cannot be told from one whose range marks its spikes.

**Test.** `python/tests/test_stored_values.py`.

**Cost.** An array that is made by hand, with several such values, needs NaN in their place.
