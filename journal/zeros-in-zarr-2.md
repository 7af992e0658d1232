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

So no fix is possible that reads ordinary stores, which the manual of 282d52d promises. Zeros are
what the Zarr library gives, and are right unless a user chose 0 as the mark or lost a file. Where
anything else in a store shows a doubt, it is refused: see
[bugs/fill-values-misread.md](bugs/fill-values-misread.md).
