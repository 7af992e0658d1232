# A licence in a note, and some spellings of units, were refused

**Seen.** `Données sous licence ouverte` and `Stage below Lock 7` needed `positive`. Files in `Pa` and `pascal` could not be joined.

**Found by** an independent test of the clients.

**Cause.** Any word for "under" counted downwards, and the list of spellings was short.

**Fix.** Those words do not count before a licence, an address, a numbered lock or a confluence, and the list is longer.

**Test.** `test_a_licence_or_an_address_counts_no_way`, `test_files_that_spell_one_unit_in_two_ways_are_joined`.

**Cost.** None.
