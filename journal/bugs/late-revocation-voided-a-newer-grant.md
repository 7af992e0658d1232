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

**What is left.** After an old disk the ledger is the same one, and nothing orders a revocation and
a grant that did not know of each other. The revocation wins, and the user needs another grant.
