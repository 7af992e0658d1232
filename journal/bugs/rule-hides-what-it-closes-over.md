# A custom rule dropped the gradient of what its function closed over

**How it showed.** The manual promises a refusal. There was none if the value came by a solver, a sum, a message, an inner function or a loop of
no turns, and the gradient lacked that part. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** The tracer walked dependence by itself, and knew fewer ways than the activity analysis does.

**Fix.** The activity analysis decides. It follows every way through the function but the rule's own, and refuses the job if one is active.

**What failed.** A solver may share a tag with a filter, and joining their messages refuses a right model. So they were told apart by the calling line,
if each line received as much as it sent. Then a tester who tried to break the first fix had two ranks trade from different lines, and got 0 for 2. Lines are now kept
apart only if each pair of ranks sends and receives in the same order of lines. A traced peer or tag, or a branch, joins them.

**Tests.** `test_a_way_that_no_rule_covers_is_refused` and `test_a_rule_that_hides_nothing_is_accepted` in `python/tests/test_custom_rules.py`.

**Cost.** A model with a rule is analysed once more. Two functions that share a tag under a branch may be refused, until they get a tag each.
