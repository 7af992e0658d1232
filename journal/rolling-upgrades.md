# Upgrading one node at a time

## The problem

An upgrade stopped the whole cluster, and sent every job back to its inputs. Three things forced that.

| What | What replaced it |
|---|---|
| Every message began with a hash of the engine's sources, and its layout had no names. | Messages are in the cluster's schema. Only the engine's own values bear the hash. |
| A checkpoint holds one compiler's slots. | A job keeps its build, and nodes keep that executable. |
| A new stored format began a new life, whose nodes refuse those of the last. | The last release's format keeps its life, since there is one log throughout. |

It first helps in the upgrade after 0.5.0. Only the options marked as built have been run.

## Jobs keep their build

Converting checkpoints was rejected. A job that changed engines would have the bits of neither.

The first design pinned a job at its first start, in a new field. But a job's id already names its numerics, so that *is* the pin: a node stamps a submission with the cluster's build,
and the scheduler offers a job only the members that list it. A result can then never be filed under another engine's id. The one exception is a job whose build no machine has had
for 5 minutes. `Command::Rebuild` gives it the usual one, and its lead gives up the checkpoints. That is also how jobs of 0.4.0 go on, at once, since no member lists theirs.

| Where the executable is kept | |
|---|---|
| A hard link in the node's folder, or else a copy (built) | A link costs nothing, even for 512 nodes on one machine. Writing over the installed file changes it too, so a starting node asks each kept file which build it is. |
| Always a copy | 88 MB for each node, and more with line tables. |
| A copy when the node is told to stop | A killed node has none, and a notice of 5 s has no time for it. |
| The user's cache | A container keeps only the node's folder. |
| The store | Nodes would run code that another node has sent, where today only kernels travel. So a new machine gets no old jobs. |

A member whose description changes has restarted, as the ledger sees it. So a node holds its kept files open, and lists the same builds until it ends, even once it has deleted one.

## Messages

| Option | |
|---|---|
| The sender writes the cluster's version (built) | One translation serves messages, the log and the store. No old process meets a new byte, so a node can go back until the last is upgraded. |
| An encoding with names, always | It needs no versions, but every heartbeat and manifest grows for the sake of a few minutes a year. Stored data would still need an answer. |
| Old nodes learn the new schema | They would have to store it, and pass it to their children. A follower would drop a field that its leader applied. Only a client does this, for results, since those stay in the new format. |
| New nodes run the old executable until all have the new | Nothing need be translated, but all nodes then restart at once, and none has tried the new release. |

`persist`'s writer goes from bytes to bytes by two layouts, so it is compiled once and not for each type. A cluster of one version never runs it. Each message names its root, so only
`wire::encode` needs a list of types, and the compiler enforces that list. Messages and stored values share one schema, since they share most types. The audit holds messages only to the last release, so they change freely between two.

The leader passes each proposal through the cluster's version before it logs it. Otherwise it would apply a field that the old followers never saw.

## The cluster's version

The ledger names a build. Once all members that are up run another, the leader logs that one. It waits 5 minutes for a member that is down, which would be shut out, unless nobody has the old build any more.
The first design also waited for every voter. A cluster with one dead controller and no spare would never have finished.

A node's version only rises. It starts at the last release's, even in an empty folder, and rises when the roster or any caller of its own cluster shows the new one. The other way round, a new folder would start
at the newest and fall when it was refused. But a late old node could then pull a leader down, which would write entries without their new fields. The schema is part of a build's hash, so a build has one version, and a worker needs no translation of its own.

## Tests

The simulation gives each machine a list of builds, and checks which one every worker had. It cannot mix versions, since that is one number for a process.

`tests/test_rolling_upgrade.py` changes two texts in a copy of the command: the hash, and the schema, which gets one version more. No second compilation is needed, and no switch in the product. The new nodes translate everything,
but between equal layouts, so `persist`'s own tests cover the differences.

One trial had a truly different build. Its misfit differed in the last bit, its checkpoints had another header, and it had a new first field in `Member`, `Beat`, `Pulse` and a result's `Origin`, and a new first variant in `Command`,
`Request` and `Order`. Four nodes ran on one crowded machine, under a job of 12,000 steps and a client of each build.

| | |
|---|---|
| Six restarts, with one return to the old command and one kill | 26 s |
| The job | 4 recoveries, each from a checkpoint. It had the old build's checksum, which the new build's differs from. |
| The clients' 24 small jobs | All were right. Most took about 1 s, and those that met a restart up to 4.1 s. |

No trial has had programs whose layouts differ, or a detached calibration. With one release there is no real older one to speak to, so the first true test of the audit comes with 0.6.0.
