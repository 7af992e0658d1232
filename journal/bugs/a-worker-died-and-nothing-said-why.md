# A worker died, and nothing said why

**Found by** an independent check of the promises, in which a worker died once with no fault injected.

**Cause.** A node asked only whether a worker had died of `SIGKILL`. The worker's standard error was the node's, where a line names no process and
no time, and which a node in the background does not log.

**Fix.** A node reads each worker's standard error, and keeps the last 2 KiB. If the worker ends and the node has not ended it, the event
`worker_died` has its exit status or signal, and those words. That one death is still unexplained.

**Test.** `test_the_log_has_the_signal_and_the_last_words_of_a_worker_that_dies`.
