# Members were paired by position, and all but one went unrecorded

**Found by.** An independent test of the clients.

**Seen.** A shared series in two orders, or a shared input in metres and in centimetres, was summed as it lay. A second window's gradient was saved at the first one's dates. A fit's provenance named only its first member, and a form with two `inputs` ran only the last.

**Cause.** Members had checks of their own, which compared only xarray's labels, and times as bare numbers. The fit and the form were written for one member.

**Fix.** A shared input goes through `check_indexes`, `gathered` and `same_units`, against the first member to state each set of facts, since the very first may state none. `gathered` now also compares an axis's unit and direction, for one job's inputs too. Saved axes are compared as dates. A fit's provenance has a line for each member, in the cluster too, and a form refuses a repeated file.

**Tests.** `python/tests/test_members.py`, and `test_a_form_is_for_one_job`.
