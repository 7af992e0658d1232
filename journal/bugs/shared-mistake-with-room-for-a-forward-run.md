# A mistake that all counts share passed, though one rank could have shown it

**How it showed.** A wrong branch for `comm.size > 1` gave a gradient if one rank had no room for its snapshots. The result said that it was not compared with one rank.

**Found by** a tester who ported fresh models.

**Cause.** One rank ran the whole gradient or nothing.

**Fix.** It makes a forward run if that fits, and the misfits must agree. If one of the model's checks fails there, that run is void and the other comparison stands.
A mistake still passes if [not even that fits](../proved-or-compared.md#what-is-open).

**Test.** `test_a_mistake_that_all_counts_share_is_found_with_room_for_a_forward_run`, and `test_a_check_that_fails_only_on_one_rank_excuses_no_mistake`.

**Cost.** A forward run on one rank, and up to two more compilations before a job falls back. Neither was measured.
