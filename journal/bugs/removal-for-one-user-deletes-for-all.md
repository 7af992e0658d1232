# `remove ID --user` deleted for every owner

**Seen.** Another user's result was gone for good.

**Found by.** An independent test of the clients.

**Cause.** The parser dropped the option's requirement, and nothing read it.

**Fix.** It is refused beside ids.

**Test.** `test_the_operators_removal_for_one_user_takes_nothing_from_another`.

**Cost.** None is expected. It was not measured.
