# A result named inputs that were not its own

**Seen.** `ebbtide result ID --inputs other.npz --out r.npz` put `other.npz` in the provenance.

**Found by.** A tester of the clients and connectors.

**Cause.** Two archives need no Python, which is where the checksums were compared.

**Fix.** The command compares them itself.

**Test.** `tests/test_outputs.py`.

**Cost.** The archive is read once.
