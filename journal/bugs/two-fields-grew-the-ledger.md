# Two new fields took the ledger past its stated size

**Seen.** At 2,000 gradients a day the ledger took 3,011,137 bytes, where under 3,000,000 are allowed.

**Who found it.** The project's CI.

**Cause.** Two fixes each gave every claim a field, and so a byte.

**Fix.** Three fields that few claims use are stored as one option.

**Cost.** The cluster's format has a new version. No release had these fields.

**Test.** `the_ledger_levels_off_at_two_thousand_gradients_a_day`, unchanged.
