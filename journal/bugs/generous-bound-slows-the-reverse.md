# A generous bound on an inner loop made the reverse pass slow

**How it showed.** A `while_loop` that took two turns of a possible 1,000 made the reverse pass take 30 to 66 forward runs, where `plan` said under 4. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** Each step filled stacks with a row for every turn that the loop might take.

| Option | Outcome |
|---|---|
| Have `plan` announce it | The pass stays slow. |
| Leave the unused rows unfilled | Kept stacks are still copied into snapshots and checksummed, with arbitrary bits. |
| **Stacks that grow by doubling** | Chosen. It takes three operations of their own, and so a new version of the formats of programs and problems. |

**Result.** The two models that showed it went from 57 and 26 forward runs to 2.3 and 4.3, in one run each on a loaded machine. Memory is still planned for the bound.

**Tests.** `crates/runtime/tests/runtime/inner_loops.rs` and `crates/ir/src/eval/stack.rs`.

**Cost.** A loop that takes all its turns copies each row about once more. That was not measured.
