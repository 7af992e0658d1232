# A removed result is served from old disks

This is [a limit](../../docs/promises.md#old-disks). No fix is possible while a cluster is to outlive a machine.

**Seen.** Of three machines, two start from disks that are older than a removal, and the third stays
off. The result is served until the third returns. It is then withheld.

**Who found it.** The independent tests of the ledger.

**Cause.** Take two stories. In one, the disks are copied, the result is removed, and the copies are put
back. In the other, the power fails at the moment of the copy, and the third machine dies. The two
machines that start have the same bytes and hear the same silence in both. The second story must end
with the result being served. A clock cannot part them, since a power cut may last for any time.

**Tried.** Results were made to wait for the silent machines, as unknown ids do. The removed result was
then refused at first, and served once the 5 minutes were over, in 8 of 8 seeds. Owners of sound
results waited too, so the scene `one of each` failed in 8 of 8. That was undone. A wait with no limit
would let one dead machine keep all results from their owners.

**Fix.** There is none.

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record besides that trial.

**Test.** The scene `unheard removal` plays both stories from the same two disks. It then checks that no
machine serves the result once the third is back.
