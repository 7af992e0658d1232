# A product's tangent was reported as a misfit

**Seen.** For a sum of squares, all four products printed a negative `misfit`. It entered their
series' curve, so a Gauss-Newton calibration had a least misfit of minus 4.5 million.

**Who found it.** An independent test of the command, HTTP and the web page.

**Cause.** A product is a gradient or a forward run of a rewritten program. The number that any
program adds up travelled as `misfit`, and nothing said which kind of job it came from.

**Fix.** A rewritten program has a note, a job and its receipt have a `Kind`, and `Kind::misfit`
alone says whether the number is one. The same mistake was in the files: a `vjp` saved its weighted
sum as `misfit`, a `jvp` of other outputs saved a tangent of 0, and a product had the gradient's
units. Reading the kind from the model's name would have changed no format, but over HTTP users
choose that name. It serves only for earlier releases' results.

**Test.** `test_a_job_is_reported_as_what_it_is` and
`test_a_products_file_has_no_false_misfit_and_can_be_replaced`.

**Cost.** The cluster's format has a new version. A product's `misfit` is `null` in JSON, and NaN in
Python. Speed was not measured.
The kind took a busy ledger past its 3 MB, so a receipt no longer repeats two fields of its last
attempt.

**What failed.** At first the `misfit` in an earlier release's NetCDF file of a product was taken
for a user's addition, so the file was not replaced.
