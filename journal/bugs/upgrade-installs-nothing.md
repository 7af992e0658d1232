# An upgrade installed nothing

**Seen.** `pip install` over the release changed nothing, and results named the old version.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** The build still called itself 0.1.0.

**Fix.** It is 0.2.0, and a test holds the version above that of every recorded release.

**Test.** `test_pip_would_replace_every_release`.

**Cost.** None.
