# Zeros in Zarr 2 cannot always be told from gaps

Two pairs of stores mean different things, and have the same files. Tests in
`python/tests/test_stored_values.py` write each pair with the real libraries, and compare every
chunk and all the metadata.

| One store | The other | Test |
|---|---|---|
| xarray writes `[-1, NaN, 1]` with a `_FillValue` of 0, not consolidated. | Zarr writes `[-1, 0, 1]` with its defaults. | `test_zarr_2_stores_a_gap_and_a_zero_alike` |
| xarray writes the integers `[0, 0, 1, 2]`, and leaves out the chunk of zeros. | It writes `[7, 8, 1, 2]`, and the first chunk is lost. | `test_zarr_2_stores_a_chunk_of_zeros_as_a_lost_one` |

A reader has only the files, so it gives both of a pair the same answer.

| Answer | The first pair | The second pair |
|---|---|---|
| Zeros | Wrong for xarray's store | Wrong for the damaged store |
| NaN | Wrong for Zarr's store | Wrong for the whole store |
| A refusal | Refuses every array with Zarr's defaults that holds a zero, such as a mask | Refuses every integer mask with a chunk of land |

The first pair is now refused, until the array has a `missing_value`. Guessing from signs of xarray and from
zeros that stood apart was [tried first](bugs/fill-values-misread.md), and missed `[-1, NaN, 1]`. The price is one attribute on
masks that Zarr itself wrote. xarray's default stores have no fill value of 0, and need nothing.

The second pair has no fix, since no attribute could tell a whole store from a damaged one. Its zeros are read as zeros.
