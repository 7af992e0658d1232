# A removal did not hold while an old disk ran its job again

**Seen.** A job was called saved. A power cut then gave one controller an old disk, while the only
other that knew of the result stayed off. The job ran again. Its owner's removal was acknowledged
meanwhile, but the job went on to be saved, and was still listed as saved after the merger.

**Who found it.** The simulation's `late storm`, in 1 of 550 seeds. It has not been shown with real
processes.

**Cause.** A removal that found no result held only against results that a merger brought. It did not
hold against an unfinished job, whether the ledger had that already or a merger brought it later.

**Fix.** A removal of one's unfinished job is told to try again. If a merger brings an unfinished job
whose result has been removed, the job runs, and its result is withheld.

Cancelling the job would have been shorter in both cases. But nothing tells a second run from a first
one, nor whether the removal came before the submission.

**Test.** The scenes `removed in a rerun` and `removed before a rerun`.

**Cost.** Over HTTP, such a removal gets 503 in place of a 200 that did nothing. The command refused it already.

A removal could also miss if the disks went back [while it was under way](removal-missed-a-second-run.md).
