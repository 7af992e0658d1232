# Numbered requests acted twice

**Seen.** A late removal deleted a new result, and a repeated form made a second job.

**Found by.** An independent test of the clients.

**Cause.** A removal that the archive lacked was not logged, and a form ignored its number.

**Fix.** Both go by their numbers.

**Test.** `test_a_late_removal_spares_a_new_result_though_it_first_found_none`,
`test_a_numbered_form_makes_one_job`.

**Cost.** None is expected. It was not measured.
