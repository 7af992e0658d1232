# What still goes wrong after controllers are lost

These are open. None has lost a result. No fix has been tried, and none has a test. Each cause was
read in the code.

An independent test of operators' tools found these, with real nodes.

| Seen | Likely cause |
|---|---|
| After `salvage --for-good` the last node led, but took no job until the lost machines were drained, in 5 of 5 runs. | They still count as members, so an input needs two copies. |
| A second controller of three was wiped 0 or 3 s after the first was listed as up, and no leader came. From 7 s on, one did. | A new leader waits 4 s for a voter that it does not know, though another node has that address. |
| A restored cluster refused a file that was granted after the backup. So does 0.3.0. | That ledger had granted none before, so the backup does not name it. |
| `salvage --for-good` once gave no leader, and printed the same as when it does. | The log did not show all the others as stopping. |

An independent review of [the rule for five controllers](five-stopped-in-turn.md) found these.

| Seen | Likely cause |
|---|---|
| One of five controllers had crashed, two more stopped together, and the last two had no leader, in 2 of 2 runs. Nor have they in 0.3.0. | That rule takes a crash for a stop in turn. Before it, the group would have shrunk to three. |
| After voters had gone back, a second `salvage` succeeded as soon as there was a leader, but users still waited, in 3 of 3 runs. | Each voter logs its awaited members one by one, and `salvage` clears only those that its node has seen. |

**Cost.** No fix is in place, so none has been paid.
