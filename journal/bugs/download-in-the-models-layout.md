# A download had a flipped job's arrays upside down

**Seen.** For inputs whose latitude falls, `result.npz` had the rows in the model's order, with no
coordinates to show it.

**Who found it.** A developer, while fixing the same fault in `ebbtide result`.

**Cause.** The cluster keeps no coordinates, and the gateway did not read the note that says they
are needed.

**Fix.** It refuses as the command does, unless `model_layout=true` is given. The page says so on
its link and its maps.

**Test.** `test_nor_is_it_over_http` and `test_the_page_says_that_a_result_is_in_the_models_layout`.

**Cost.** A script that downloads such a result needs that word.
