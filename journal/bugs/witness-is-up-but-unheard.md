# A result was unknown for a moment after its only witness was back

**Seen.** A lone controller was wiped while most of its members were off. When they were listed as up again, an owner was still told that there
was no such job, in one of two runs on real processes.

**Who found it.** A developer, with a new test of that case.

**Cause.** A node told of its transcripts only in its round of upkeep, after it had joined.

**Fix.** Every heartbeat names them. Users wait while the leader takes in one that it does not know.

**Test.** The scene `up and known`, and `test_a_wiped_lone_controller_gets_its_ledger_back_with_most_members_off`.

**Cost.** A node lists its shelf once more as it starts.
