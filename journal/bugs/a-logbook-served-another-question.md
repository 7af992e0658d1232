# A logbook served the gradients of another build, or another fit

**Found by.** Independent tests of upgrades and of the clients.

**Seen.** After a cluster's upgrade, a calibration took all its gradients from the old engine. A fit with `own="bias"` took those of one with `own="gain"`, and stayed at its start.

**Cause.** An entry was named by the client's build and not the cluster's. Its gradient is a bare vector, and nothing in its name said which field lay where.

**Fix.** An entry's name has the cluster's build, which is asked for before and after each job. If it changes, the search begins again. A logbook's name has each field's name, shape and periodic axes, and the fingerprint has `own`.

**Tests.** `test_a_search_has_the_gradients_of_one_build` and `test_a_logbook_serves_no_fit_with_other_inputs_as_the_members_own`.

**Cost.** One more request for each gradient, and a search cannot be replayed while its cluster is down.
