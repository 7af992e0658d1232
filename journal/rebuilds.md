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

## What is left

`protocol`, `controller` and `node` still import plain types from `runtime` and `worker`, so they are still checked again after an edit to the engine. A low crate for those types spares them only once messages
no longer carry the engine's hash, which upgrades of one node at a time need too. The two changes should be made together.
