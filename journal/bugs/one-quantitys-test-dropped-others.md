# One quantity's test of quality dropped the others

**Found by** an independent reading of the latest fixes to the readers, before they were released.

**How it showed.** `salt_spike_qc` left out good temperatures, and `Temp (degC, quality controlled)`
was taken for a flag.

**Cause.** Any word between a name and `qc` was taken to mean that the variable had been renamed.

**Fix.** Only a word for another version, such as `adjusted`, means that.

**Test.** `test_a_test_of_one_quantity_drops_no_other`.

**Cost.** None.
