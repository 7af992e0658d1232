# One user's series deleted another's input

**Seen.** The other's next job got 410.

**Found by.** An independent test of the ledger and of access.

**Cause.** A series dropped the whole pin of the input that it had replaced.

**Fix.** It drops its own user's hold, and the input goes with the last.

**Test.** `test_a_series_drops_only_its_own_users_hold_on_an_input`.

**Cost.** A shared input stays for its hour.
