# Rebuilds

## The problem

An edit to a kernel rebuilt every crate above it, which took minutes. The aim was 30 s from such an edit to a running command.

## What was tried

Each figure is one rebuild of the command after a small edit in `kernels`, with no debug information. The machine was busy, so these are processor seconds.

| | Processor seconds |
|---|---|
| Incremental, the first time in a copied checkout | 1,283 |
| Incremental, after a changed constant in an unused function | 166 |
| The same with the build's hash behind a function, after an added comment | 23 |

The hash of the engine's sources changes with every edit. As a constant it was a part of each instance of `wire::encode` and `wire::decode`, so most of the cluster's code was compiled again. `build()` is now never inlined.

An incremental cache belongs to its checkout's path, so copying one gains nothing. It also takes 2 to 7 GB.

Release builds stay whole, since an incremental one divides a crate into more parts, and we did not measure what that costs a job. `make dev` is for daily work.

## The low crate

`protocol`, `controller` and `node` still imported plain types from `runtime` and `worker`, so they were checked again after every edit to the engine. Those types are now in `contract`, a worker's orders are in `protocol`,
and the command hands the node the little that it must know of its own engine. The hash left the cluster's messages in the same step, as [upgrades](rolling-upgrades.md) need.

An edit to a kernel now rebuilds `kernels`, `blocks`, `compiler`, `runtime`, `worker`, `client`, `backup` and the command. These are `make command`, incremental and with no debug information, on 32 cores at a load of about 38.

| The edit, in `emit/rows/assembly/lower.rs` | Seconds | Processor seconds |
|---|---|---|
| A changed text in a function that is used | 12.0 | 22 |
| A comment that moves every line | 12.0 | 23 |
| Both undone | 13.9 | 23 |

So the aim is met. The processor's time is no less than it was for a comment before, and no edit of the first kind was timed then.

`blocks` keeps an `Area` of its own. Its methods need the engine's tiles and margins, and every change to one would have rebuilt the cluster.

## What is left

A change to a message still rebuilds the whole cluster, which took 12 to 15 processor minutes with its tests. `client` asks the planner for a forecast, so it follows the engine.
