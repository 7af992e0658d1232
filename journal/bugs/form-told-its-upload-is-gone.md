# A form was told for good that its upload was gone

**How it showed.** A form that was submitted during faults got 410, which is final, with "upload ... is not in the store".

**Found by** the check of the promises, with seed 7003, in the review of 282d52d that listed the known bugs.

**Cause.** A node stores a form's uploads, and then counts their copies as it does for any job. If a holder has gone in between, the count falls short.
For a client that uploads by itself, 410 rightly means "upload again". A form has no such step. Which fault took the holder in that run was not recorded.

**Fix.** A form gets 503 then, since sending it again uploads what is missing.

**Test.** `test_a_form_whose_upload_is_lost_before_its_job_is_taken_may_be_sent_again`.

**Cost.** None.
