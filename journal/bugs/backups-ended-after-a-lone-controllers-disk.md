# Every backup was refused after a lone controller had lost its disk

**Seen.** A backup was made while the disks were full. The only controller then lost its disk and recovered, and
a user removed a result. Each later backup into that folder was refused, as after a reinstallation.

**Found by.** An independent check of clients' histories.

**Cause.** The backup named a moment that only the controller's disk had, so the recovered ledger never knew it.

**Fix.** A lone controller gives a backup the ledger as of the last moment that a second disk has, without the
results that are still `saving`.

**Cost.** None is known.

**Test.** The scene `lone backup`.
