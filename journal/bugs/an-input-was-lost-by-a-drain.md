# An input was called lost just after a drain

**Seen.** Inputs were uploaded, all three machines were drained in turn, and the submission got 410,
"upload is not in the store". That came 3 times in 57 rounds. An upload just after `drain --undo`
got 503, "is drained".

**Who found it.** A test of cancellations, which failed once by chance.

**Cause.** There were three.

- A submission counted only the copies on nodes that would take them now, and called any input with
  fewer lost. So was one whose holders had been drained since, until repair had copied it.
- A shelf stayed closed until the next round of upkeep, up to 2 s after its drain had ended. Draining
  the last machine ends the others' too, since the controllers then hold the store again.
- `drain` returned before the other nodes had heard of it.

A hand-over that deletes copies was suspected, wrongly: a drained node deletes none.

**Fix.** A submission makes the missing copies from any sound one. A shelf opens as soon as its node
hears, and a drain or its end is acknowledged once the nodes have heard.

**Test.** The scenes `drains in haste` and `drained input`.

**Cost.** A drain takes a round of heartbeats longer, and up to 1.5 s in a small cluster if a node
has just gone silent.
