# A fitted field named `provenance` gave a poor message

**Found by** the fix of other names that a result shares with its fields.

**How it showed.** Saving it as `.npz` failed with "duplicate file name".

**Cause.** That format keeps a result's attributes in an array of this name.

**Fix.** The refusal names the cause, and the formats that can hold the field. Giving our array another name was rejected, since readers know a result by it.

**Test.** `test_a_field_named_provenance_is_saved_where_that_name_is_free`.

**Cost.** None.
