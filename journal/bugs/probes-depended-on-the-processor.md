# A calibration's probes depended on the processor

**Seen.** A calibration that went on with another kind of processor computed its valley probes again. Its fields were the same.

**Found by** a tester of the clients. No release had this.

**Cause.** The probes used matrix products and `lstsq`, whose last bits BLAS decides.

**Fix.** They use plain sums, and an elimination of their own for at most 12 unknowns (`calibration/algebra.py`).

**Test.** `test_probes_are_found_in_the_logbook_on_another_processor`.

**Cost.** Thirty lines that a library would otherwise hold.
