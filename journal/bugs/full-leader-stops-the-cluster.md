# A leader with no room for a snapshot stopped the cluster

**How it showed.** It crashed at the snapshot, came back with the longest log, won the election and crashed again.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** Any failed write stopped the controller, though the entries can stand in for a snapshot.

**Fix.** A snapshot that finds no room stays in memory, no entry is purged, and redb is opened again. A controller whose log has failed in
another way stands for no election for 6 s.

**Test.** The scenes `no snapshots` and `failing leader` in the simulation's `operators.rs`.

**Cost.** The log grows until a snapshot fits. If only the failed controller can be elected, that takes 6 s longer.

**What failed.** The delay alone was tried first. It left gaps of 3 to 7 s, and one of 14 s in each of two runs. With the snapshot let go,
the longest gap in 25 tries was 0.1 s.
