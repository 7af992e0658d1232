# A barrier in an inner loop did not hold back a rank that wrote its turns out

**How it showed.** One rank took turns at a barrier and a receive from any source, in an inner loop. The others met the same barriers one after
another. A later request overtook an earlier one, and the misfit was 36 for 63. Only a program that is written in the IR can do this, since the library
refuses collectives that differ so. **Found by** the developer who listed [the shortcuts' conditions](../shortcuts.md).

**Cause.** A sum may not lag if some rank has made an open choice before it. That was judged by the order of the text, but a turn's sum also follows the
choices of the turn before it.

**Fix.** An inner loop that holds a choice counts as one from its start.

**Test.** `a_barrier_follows_the_choice_of_an_earlier_turn` in `crates/adjoint/tests/gradients/edges.rs`. It costs the library's models nothing, since no sum
in an inner loop lags.
