# A damaged logbook was believed

**Seen.** One flipped bit in an array's header changed a resumed calibration, or ended every later
run in a traceback.

**Found by.** A tester of the clients and connectors.

**Cause.** A zip's checksum is tested at a member's end, and NumPy reads only what the header asks
for.

**Fix.** The archive is tested whole first, and any error counts as a missing entry.

**Test.** `test_no_flipped_bit_in_a_logbook_is_believed`.

**Cost.** An entry is read twice.
