# Standard errors in capitals were passed over

**Found by** an independent test of how data is read.

**How it showed.** `SALT_SIGMA` became a quantity, and the model's own `sigma` was used.

**Cause.** The suffix was matched letter for letter.

**Fix.** `errors_of` matches the words of a name in any case, and CF's `standard_error`. A prefix does not count, since `sigma_t` is a density.

**Test.** `test_standard_errors_are_found_under_any_spelling` in python/tests/test_observation_files.py.

**Cost.** Not measured.
