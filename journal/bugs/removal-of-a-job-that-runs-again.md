# A removal does not hold while an old disk runs its job again

This bug is open.

**Seen.** A job was called saved. A power cut then gave one controller an old disk, while the only
other that knew of the result stayed off. The job ran again. Its owner's removal was acknowledged
meanwhile, but the job went on to be saved, and was still listed as saved after the merger.

**Who found it.** The simulation's `late storm`, in 1 of 550 seeds. It has not been shown with real
processes.

**Cause.** Probably, a removal that finds its job unfinished holds only against what a merger brings,
and not against the second run's result.

**Test.** None forces the order, and no fix has been tried.
