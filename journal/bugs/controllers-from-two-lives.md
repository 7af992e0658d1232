# A controller that missed a return to a backup undid what followed

This bug is open, and **no fix was tried**: it was found too late to change the controllers safely.

**Seen.** Three controllers of 282d52d returned to a backup, worked on, and were upgraded. One had its disk of the life that was given up.

| That controller | What followed |
|---|---|
| It was off during the return, and was started for the upgrade. | Under every leader, the results since the return were unknown, a removed result was served, and an ended share was open. |
| It took part in the return, and was given that disk later. | The ledgers differed for good, and the answers changed with the leader. |
| The same, with both lives on this version | The present life was safe. The results that had been given up were served or unknown, depending on the leader. |

3106f26 does the same. When that controller is given the common backup, nothing goes wrong.

**Who found it.** A tester of the ledger.

**Likely cause.** This was not confirmed. Under a release both lives use the same terms and indices, so logs that differ seem to match, or the wrong one wins.
A release writes no transcript from which the other could come back. [The fix for shared terms](two-lives-share-a-term.md) cannot tell apart entries that a release has already written.
That does not explain the third row.

**Test.** It has none. It was shown only with real nodes, in runs that take minutes and depend on elections. The first two rows need the release's own command.
Two tests of the third were written and dropped, since neither showed it: a scene of the simulation passed on 200 seeds, and a test on four real nodes passed three times.

**What to do.** [Replace every folder](../../docs/cluster.md#returning-to-a-backup) in a return. No repair is known for ledgers that have been mixed.
