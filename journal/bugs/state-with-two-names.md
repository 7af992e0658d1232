# A state with two names stood still

**Seen.** A step that read its state through `self` gave 24 for 104.7.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** The step was handed a copy.

**Fix.** The state's own objects are written in place, so every name follows.

**Test.** `python/tests/test_state_in_place.py`.

**Cost.** Nothing that was measured.
