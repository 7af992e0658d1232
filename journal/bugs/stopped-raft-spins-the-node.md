# A node whose Raft had stopped spun for ever

After a run of all the tests, one embedded node was still there, with a core busy for 20 minutes. Its test had given it a full disk, and had passed.

Three backtraces all lay in `Controller::schedule`. That loop had just been changed to wait for Raft's elections, so that a follower need not wake at each tick.
Once Raft has stopped, as it does when its log cannot be written, that wait fails at once. The loop took the failure for news and never yielded, so the branch beside it, which ends the node, was never polled.

A failed wait now disables its branch, which costs nothing. The two other new waits are safe: one returns on a failure, and the other's sender lives as long as its node.

`every_chore_yields_once_raft_has_stopped` polls all the controller's loops after Raft has stopped.
