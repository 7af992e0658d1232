# A result's second owner was forgotten

**Seen.** A lone controller's other nodes were full. A user submitted a job that another had saved, and
was told that it was saved. After the loss of the controller's disk, the result was only the first
user's, whose removal then deleted it.

**Who found it.** An independent check of the promises.

**Cause.** No submission of a saved job waited for a second disk, so that full disks would keep nobody
from a result. But a new owner's claim is a change like any other.

**Fix.** A claim notes when its user became an owner, and the submission fails until a second disk has that.

**Test.** The scene `lone claim`.

**Cost.** Such a submission reports a full disk.

The same held of [a renewed retention](renewed-retention-was-forgotten.md).
