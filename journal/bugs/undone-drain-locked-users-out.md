# Undoing a former member's drain locked all users out

**Seen.** A reinstalled controller let users in once a silent member was drained. After `drain
--undo` it refused them again.

**Found by.** A reading of the code, and then the simulation.

**Cause.** The drain only hid the entry by which that member was awaited.

**Fix.** Undoing it marks the member as heard.

**Test.** The scene `former member`.

**Cost.** None is known.
