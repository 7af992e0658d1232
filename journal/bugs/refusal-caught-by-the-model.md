# A model could swallow a refusal

**Seen.** `except Exception` hid one, and a counter in a package of over 40 modules was not seen.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** A refusal was only an exception, and large packages were not searched.

**Fix.** Refusals are noted and raised again after the trace. Only general frameworks are left
unsearched.

**Test.** `python/tests/test_caught_refusals.py` and `test_hidden_state.py`.

**Cost.** Tracing searches more modules.
