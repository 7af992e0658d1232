# Differentiating an equation that is solved by iteration

**The problem.** Newton's method in a `while_loop` takes no turn if it starts at its answer, as after a spin-up. Lakes whose slopes are 2, -0.5 and 0 got 0, 0 and -0.5, with no sign of it.
That is the loop's true derivative, and an adjustment that has nothing to adjust relies on it, so the loop cannot be changed.

## The loop

A reversed loop whose test rests on its active state counts a kink whenever it takes no turn, and the result names its line. It warns only if the loop never took a turn.
A warning for each idle loop was the first plan. But the same lakes from a cold start come to rest before their last step, and their slopes are right. The result's notes carry the lines, so its format did not change.

## `fixed_point`

| Option | Outcome |
|---|---|
| A residual and the user's linear solver, as in JAX's `custom_root` | Not built. That hands the solver a linearised residual, and the tracer has no tangents. |
| Reverse a fixed number of turns at the solution | Not built. The forward run cannot know how many the adjoint needs, and memory is planned for the greatest count. |
| An operation with a block of its own | Not built. Every pass and every analysis of the tracer would need a case for it. |
| **A loop of one turn, whose reversal is repeated** | Chosen. |

The solution is found inside a custom function, and the update is applied to it once more. Reversing that turn again and again sums `g + J' g + J'² g + ...`, and adds each term's share to all that the update uses.
One state is stored, whatever `most` is. To the other passes it is an ordinary loop with one more effect. The program still holds the update at the solution, so a tangent can repeat the same turn forwards.

The test of convergence is a custom rule in the library. It tells the engine to go on through the cotangent of a spare scalar. Each array is held to its own size, since a state mixes units.
An adjoint message is known by its forward one, so each term reuses the same identities. The rule's sum ends each term, which keeps two terms' messages apart.

**Limits.** The series needs an update that shrinks errors, so a solution that repels fails in reverse even if the guess was on it. Newton's step as the update mends that. Sums that go by the record
are answered only once, so an update with one is refused. A sum that is simply waited for [is not among them](bugs/a-waited-sum-seemed-open.md). A floor for arrays that tend to zero could have come from the guess, but a poor guess would then loosen the answer. It is the argument `absolute`.

**Tests.** `python/tests/test_fixed_point.py` holds it to closed forms and to complex steps, on one to five ranks.

**A solution that repels** was looked at again. Only a guess that lies on it gets there, and any change of an input then fails the forward run too. Its adjoint needs a Krylov method in place of the series, but each reversal adds its share to the inputs at once, so no trial vector can be applied and taken back. `test_a_guess_may_lie_on_a_solution_that_repels` is expected to fail.
