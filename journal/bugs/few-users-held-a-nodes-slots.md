# A few users held all of a node's places for planning and transfers

**Found by.** An independent test of the service under load, and for transfers a reading of the gateway.

**How it showed.** A tiny job took 12 s behind another user's ten large submissions to the same node. Three users with
slow links could hold all 24 streams for as long as their downloads lasted.

**Cause.** Each had one line for all users, in the order of arrival. So had the drawing of maps.

**Fix.** `Slots` gives each user a first place by turns, and bounds the places that go to users who have one. Planning
has one more place for small jobs, since two users' long plans would still hold up a third's.

**Tests.** `nobody_waits_for_one_users_plans_and_no_small_job_for_large_ones` and
`users_with_slow_links_leave_streams_for_the_others`.

**Cost.** One user's large submissions are planned one at a time on each node, where it was two, and a node may run three
planners. The streams are bounded by memory, so eleven or more users with slow links can still make the next one wait for a
transfer to end.
