# Upgrading one node at a time

This is a design. None of it is built, and nothing here has been measured.

## The problem

An upgrade stops the whole cluster, and sends every job back to its inputs. Three things force that.

| What | Where |
|---|---|
| Every message begins with a hash of the engine's sources, and its layout has no names. | `protocol/src/wire.rs` |
| A checkpoint holds one compiler's slots, and bears the same hash. | `Manifest::build`, `runtime/src/rank/saved.rs` |
| A new stored format begins a new life, whose nodes refuse those of the last. | `node/src/identity.rs` |

## Jobs keep their build

Converting checkpoints was rejected. A job that changed engines would have the bits of neither.

A job is pinned at its first start to the newest build that all the machines which are up have. Members report their builds in `Member`, and a job is offered only those that have its own.
A node links its executable into its folder under the build's hash, starts workers from there, and deletes one that no unfinished job names.

A machine that is new, or has been wiped, lacks the old executable. It could fetch that from the store, but nodes would then run code that another node has sent, where today only
kernels travel. So it gets no old job. If no machine has a job's build for 5 minutes, the job starts again from its inputs, as today. Its id already names the numerics under which it was submitted.

## Two kinds of message

| Kind | Examples | How it is read |
|---|---|---|
| The cluster's | Raft, heartbeats, tasks, shelves, a worker's orders and events | Through a `persist` schema, like a stored value |
| The engine's | Compiled jobs, plans, portions, deals, halos, checkpoints' pieces | As bytes with the build's hash, which only a worker of that build opens |

The work is in parting them. A lead today reads `Planned`, `Portion`, `Summary` and `Area`, and calls `writers_for` and `Planned::redealt`. Each such use becomes either a plain field
of the low crate that [rebuilds](rebuilds.md) need, or an order to a worker. That crate has `Boundary`, `Progress`, `Rank`, `Part`, `Options` and the runtime's errors.

A schema lets a new node read an old message, but an old node has no schema for a new one. So each node speaks in the *cluster's version*, which the ledger names. `persist`
must therefore learn to write an older version, and to refuse a value that the older cannot hold, such as a new variant. The audit then checks both directions.

## The cluster's version

1. Each node reports the newest version that it speaks. It also speaks the one before, and refuses to join a cluster that is older than that.
2. Once every member that is up reports the new one, and none that is down has a vote, the leader logs it. Until then it proposes only old commands under the old `Edition`, and all files keep their old format, so a node can still go back.
3. A member that returns with the old build is refused, and its log says why.

That entry replaces the new life of an upgrade. A life guards against mixing two histories, and here there is one log throughout. A return to a backup still begins one, and so does an upgrade
from a release that has none of this. So it first helps in the upgrade after the one that brings it.

Clients speak HTTP and JSON, and the node names the numerics. A client one version apart needs only the program's and the result's formats in the other's version, which the same writer gives.

## Order of work

1. The low crate, with the engine's messages as sealed bytes. The hash then leaves the cluster's messages.
2. Writing older versions in `persist`, and schemas for the cluster's messages.
3. Builds in members and jobs, and kept executables.
4. The cluster's version in the ledger.

The simulation can give each machine a build's number and a version, and have its workers refuse another build's bytes. The test on real processes needs two builds whose engines differ, a job
and clients' load throughout, and a kill between two nodes' upgrades. Its checksum must be that of the old build's unbroken run.
