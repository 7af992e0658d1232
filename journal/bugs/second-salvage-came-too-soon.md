# A second salvage that came at once left users waiting

**Seen.** After voters had gone back, a second `salvage` succeeded as soon as there was a leader, but
users still waited, in 3 of 3 runs.

**Who found it.** An independent review of [the rule for five controllers](five-stopped-in-turn.md).

**Cause.** Each voter that goes back has its own entries for the members that it awaits, and logs them
one by one. `salvage` cleared only those that its node had seen.

**Fix.** It first asks every controller for its entries.

**Test.** The scene `second salvage`.

**Cost.** One call to each controller, of up to 1 s. A controller that is silent just then may still
bring entries later, and `salvage` must then be repeated.
