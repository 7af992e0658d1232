# A note on one of a result's arrays was lost

**Seen.** A user gave `gradient_h` a `comment`, and the next `save` replaced the file with no message.

**Found by** a review of the readers.

**Cause.** `written_with` listed only the file's own attributes, and only by name.

**Fix.** It lists the arrays' attributes too, with a checksum of each that is text. So a note that was rewritten is spared as well. An earlier release's result is held against the new one's attributes.

**Wrong guess.** A list of one text seemed to be stored as a list. NetCDF gives it back as the text.

**Test.** `test_what_was_added_to_a_result_is_spared`, `test_so_is_a_note_that_was_rewritten`.

**Cost.** Not measured. A change to an array's values is not noticed, since that would take reading all of them.
