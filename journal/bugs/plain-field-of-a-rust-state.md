# A plain field of a Rust state stood still

**Seen.** A struct that a loop carried had a field `time: f64`, which the step advanced. Every step saw the first time, with no message.
Of two branches that gave different plain fields, the first always counted.

**Found by** a tester of the core, from the code. The test below confirmed it.

**Cause.** A body is traced once, and only what `visit` reaches is carried. The rest was copied from the first state.

**Fix.** `State` needs `Debug`. With the same arrays put into both, the state that a body gives must print as the one that it got.

**Other ways.** `PartialEq` cannot be derived for a struct that holds a `Traced`. Tracing the body twice needs no new bound, but misses a
counter that acts only from some step on.

**Test.** `a_plain_field_of_a_state_may_not_change`.

**Cost.** A struct without `Debug` no longer compiles until it derives that. Each state is printed twice while it is traced, which was not timed.
