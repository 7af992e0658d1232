# A result that was fetched by its id was mirrored

**Seen.** For a file whose latitude falls, its first row was the southern one, with no message.

**Found by** a review of the known limits.

**Cause.** Nothing in the job said that its inputs had been flipped.

**Fix.** The program notes the inputs that were flipped or transposed. The result's arrays are then refused without them, unless `model_layout` is asked for.

**Test.** `test_a_result_is_not_fetched_mirrored`, `test_a_result_of_flipped_inputs_is_not_fetched_mirrored`.

**Cost.** One option. A flipped file and its sorted copy are now two jobs. Results of earlier
releases have no such note. `result.npz` over HTTP was [mended
later](download-in-the-models-layout.md).

**What is left.** An independent test of upgrades fetched a result of 0.3.0, and got `[3, 2, 1]` for the file's `[1, 2, 3]`. Such a job holds its inputs as the model saw them,
just as that of the sorted file does. So the only fix would refuse every earlier result that is fetched by its id, though those must open as before.
`test_an_earlier_releases_job_on_a_flipped_map_is_that_of_the_sorted_one` shows that the two have one id. It is a limit.

**Wrong guess.** That was thought to hold for every earlier job. But 0.3.0 noted the whole label of a map on which it placed gauges, with its stored order and its flipped axes, as running its own code showed.
`Origin::rearranged` now reads that note, so those results need `inputs` or `model_layout`, in Python, in the command and over HTTP. The test is `test_but_one_with_gauges_shows_its_layout`.
