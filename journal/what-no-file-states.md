# Wrong readings that have the bytes of right ones

These ways to misread a file stay open. For each, an ordinary right case has the same bytes, so any refusal would stop right work too, and only a list of words or a threshold could choose between them.

| The wrong reading | The right case with the same bytes | Shown by |
|---|---|---|
| A flag in a bare `.values`, or one that arithmetic has moved into the valid range | An array that has that number as a value. Nothing else is left of its file. | `test_bare_values_with_a_flag_are_those_of_ordinary_data` |
| A typed row number beside a file that is flipped | The same script, by someone who counts from the south, as `eb.axes_rise()` declares | `test_a_row_number_beside_a_path_counts_from_the_south` |
| A lost chunk of a local store, or of one that was listed without it | Zarr writes no chunk that holds only the fill value. | `test_zarr_2_stores_a_chunk_of_zeros_as_a_lost_one` |
| A missing first or last file, or gaps that leave even steps, with no `bounds` | A shorter run, or one that saves every second month | |
| Numeric flags under a name such as `saltf` | A quantity with few values, such as `tempf` in whole degrees, or a count | |
| A bare longitude that counts west, or a bare height above the floor | A point at 70 east, or 5 m below the surface | |
| A table with no unit, datum, sign or zone | One in metres and UTC, which is the commonest kind | |
| A result from before 0.4.0 that is fetched without its inputs | The job of the sorted file | `test_an_earlier_releases_job_on_a_flipped_map_is_that_of_the_sorted_one` |

Two more differ in their bytes, but in nothing that a reader can use.

- **A note that counts downwards in unknown words.** To a reader it is a title like any other. Asking for `positive` of every table with a title would be sound, but would refuse most agencies' files, which rise and were read rightly.
- **Points beside land that has no positions.** They are up to 0.1 cells off, since the corners that would place them are not in the file. Any positions for that land give another right grid with the same bytes.
