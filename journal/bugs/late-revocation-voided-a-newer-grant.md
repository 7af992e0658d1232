# A revocation that came back late voided a newer grant

**Seen.** A lone controller was reinstalled, and a user was granted a new file. That stopped working
when a node returned with an older revocation of the user.

**Found by.** A reading of the code, and then the simulation.

**Cause.** A token is void if it lacks any revocation. Only those of a backup spared a new ledger's
tokens.

**Fix.** Those that a node knew before it had heard of any grant by the present ledger spare them
too.

**Test.** The scene `late revocation`.

**Cost.** None is known.

## After an old disk

The ledger is then the same one. A forgotten revocation and a later grant leave the same disks as a
forgotten grant and a later revocation, so the revocation must win. Only clocks could tell them
apart, and those must not decide.

**Fix.** `grant` waits for the silent machines, as an unknown id does. The scene `early grant` shows it.

**Cost.** After a start without some machine, `grant` waits for up to 5 minutes, or until that is drained.

**What is left.** A machine that stays away for longer can still void such a grant, as
`a_grant_outlives_a_revocation_that_is_long_overdue` shows. That test is expected to fail.

**Tried.** `grant` was made to wait for as long as a machine is down and not drained. The test then
passed, but beside one dead machine no file was granted at all, in 8 of 8 seeds. That was undone, since
a void file is refused by name, and another grant mends it.
