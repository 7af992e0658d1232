# No leader after most controllers had moved at once

**Seen.** With new addresses for all three controllers, and a nodes' file that named those, no leader was ever elected.

**Who found it.** The author of the fix for a controller at a new address listed it as a known issue.

**Cause.** A log at a new address waited for a leader to replace it, and only those logs could elect one.

**Fix.** They [find each other](../one-identity.md#addresses), note the new addresses in their logs' heads, and start again. The leader then
logs the addresses. Founding a new ledger from the transcript was rejected, since the other nodes would not follow it, and a release's folder has none.

**Test.** The scenes `renumbered` and `copied`, and `test_all_controllers_can_move_at_once`.

**Cost.** Copies that are started while the originals are off pass for a move, so the originals must then be wiped.
