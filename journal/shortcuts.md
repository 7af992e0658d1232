# What each shortcut needs

Most wrong gradients have come from a shortcut whose condition was not quite right where two features met. This is each shortcut of `adjoint` and
`compiler`, with what must be true for it. A new one gets a row, and a near miss in the [random programs](random-programs.md).

The last column says what fails when the condition is weakened. *Random* means that we weakened it in a copy, and a random program then failed.
The [journal of those programs](random-programs.md#where-shortcuts-meet) says which weakenings they missed.
The named tests are in the two crates, or in `python/tests`. We did not weaken the code for those.

## Before differentiation

| Shortcut | It is right only if | Its edge |
|---|---|---|
| Ranks of a class are compiled once | A peer's stand-in serves as nothing else, and is never `ANY` or `NOBODY`. The verifier checks the first. | Random programs are also compiled rank by rank. |
| `unroll` writes out a loop | The body has no effects, and every index and condition is known and in bounds, up to the last turn. | Random |
| `rotate` renames time levels | The loop cannot stop early. All indices along the axis advance alike, for ever. Nothing else tells the levels apart: no captured array, vector, slice, sum or message. | Random |
| `arrange` splits and reorders axes | A split axis is only indexed or summed, in its order. Nothing moves along a dropped axis, and one exact sum is not parted. | Random |
| A box is read back from what was written | It lies within that box. Only a new value is noted as a view of the array, since an older one has earlier users. | Random |
| A write of a box's own contents goes | It sets, and does not add. | Random |
| An update of zeros needs no select | They are +0. | Random |
| A layer is read from what was set there | That update set the whole layer, and those after it touch others. | Random |
| A gather becomes a pad | Its indices are constant, in bounds, and hold the whole axis in order. | Random |
| A strip is filled by a select | It is made, cell by cell, of numbers and of boxes with the strip's shape. | Random, and `a_strip_is_not_filled_by_a_shift_of_a_box_that_is_broadcast` |
| Equal expressions are shared | They have no effects, and constants are equal by their bits. | `arithmetic_that_could_change_a_zero_or_a_nan_stays` |
| An expression leaves its loop | It cannot fail, or the loop would run it at least once. | Random |
| A light value is computed again | It is a pure function of values in sight. It is only a matter of cost. | `hoisting_leaves_in_the_loop_what_is_cheaper_than_memory` |
| State that is handed on is its first value | The body's result is that very parameter. | `time_levels_swap_repeat_and_stand_still` |
| Dead code goes | It has no effect and sends nothing. A failure in it is no answer. | `a_send_is_not_dead_code` |
| `overlap` puts off the wait for a sum | No rank makes an open choice, and no sum of its context starts in between. | Random |

## In the adjoint

| Shortcut | It is right only if | Its edge |
|---|---|---|
| A channel's phases stand alone | No earlier phase can send more than it receives, and no message comes from a later step. The run refuses one that would. | Random |
| Tags tell messages apart | Every tag of the context is a constant. | Random |
| A rule is taken at its word | Nothing active enters its function but by the arguments. `check_rules` refuses the rest. | Random |
| Functions that share a tag are told apart | Each pair of ranks sends and receives in the same order of lines. | `test_a_way_that_no_rule_covers_is_refused` |
| A sum's adjoint is its mirror image | Every rank finishes it in the block that starts it, before the next of its context. | `ranks_finish_the_sums_of_one_context_in_different_orders` |
| A stretch hands on only what later phases read | It takes the cotangents of all its values, read or not. | Random |
| A value is read from the next state | It is that state, but for its derivative. Or all of it lies in a padded state, where no update touches it. | Random |
| A trimmed value is read from the next state | It is made in a loop, every use is that trim, and only its own rule reads it. A solve keeps whole columns. | Random |
| A cotangent of padding is not cleared | The region is apart from the field, and from every earlier update. | Random |
| A shifted band is its own transpose | It is shifted by one, along that axis alone. The cell that differs is one that a solve never reads. | Random |
| Only the last write to an index has a slope | It is skipped only for a single index, or for an addition. | Random |
| Terms are settled early through a window | The window belongs to the block that is being reversed. | Random |
| Constant factors are gathered | Their product stays between 1e-100 and 1e100. A cotangent beyond 1e200, or below 1e-200, may still overflow or underflow. | `constant_factors_may_cancel_but_not_underflow` |
| A literal is folded into a rule | It gets its true cotangent too, since a custom rule may make it active. | Random |
| `c / x` squares its quotient | `c` lies between 1e-50 and 1e50. | `a_constant_of_any_size_may_be_divided` |
| A quotient multiplies by a reciprocal | The divisor is not subnormal. If it is, the slope is infinite and the job fails. | `test_a_limiter_may_divide_by_a_subnormal_number`, which is expected to fail |
| A cotangent is one float | If a quotient makes a divisor huge, [its cotangent is lifted](bugs/faint-cotangents.md). Elsewhere it may underflow. | `test_a_slope_may_lie_behind_a_huge_number` |
| A product is divided by each factor | The smallest is kept out, so that only slopes far below the greatest can underflow. | `a_product_may_underflow_though_a_slope_does_not` |
| Zero times anything is zero | An infinity that nothing masks is marked, and a kink is counted. | Random |
| A NaN at a square of zero is such a mark | No two kinks add up to a NaN. So a root of squares gives none, and other infinities are made positive, unless a custom rule could see that. | Random, and `a_speed_at_rest_may_lie_under_a_root_of_a_quotient` |
| An infinity of an order above 1 is not marked | No root that is out of sight lies behind it. Such a root counts a kink. | `test_any_other_still_fails` |
| A plainly positive argument has no kinks | Its form proves that, but for underflow. A positive number over an infinity is zero. | Random, and `a_positive_argument_needs_no_count_of_kinks` |
| Marks are steered only where a cotangent is NaN | The plain term is NaN there too, so a quick kernel may take it. `kernels` proves that for itself. | `a_quick_form_leaves_out_only_what_a_nan_would_show` in `kernels` |
| Kernels choose the sign of a zero cotangent | No custom rule sees it. | Random |
| Summaries and samples are kept | Nothing: they are the forward values themselves. | `a_branch_keeps_a_few_samples_but_not_a_large_part_of_a_field` |
| Replayed work is delayed, or copied into a branch | It has no effects. | `what_can_fail_stays_in_its_branch` |

## After differentiation

| Shortcut | It is right only if | Its edge |
|---|---|---|
| A repeated step leaves out a sum | No rank needs any sum of that context. Matches follow the record, so no barrier is needed. | Random |
| A sum lags | No state, message or kept value needs it, and it is not loose. No write to a row is put off past another. | Random |
| It lags past a message, or past another sum | No open choice can come before its end: on any member, in an earlier turn of an inner loop, or on any rank at all if it is a team's. | Random, and `a_barrier_follows_the_choice_of_an_earlier_turn` |
| It lags past a later step of its body | The body's steps are copies of one step, so each rank can tell which contexts a choice has seen. | `a_later_step_of_the_same_body_holds_a_sum_back_only_if_a_choice_could_take_its_messages` |
| `simplify` drops an operation | No bit changes, not even of a zero, and no check of an integer's range is lost. | Random |
| A layer is read past an update | That update is of another whole layer. | Random |
| Messages are bundled | The sends have no wait between them in any pass. Every message of their channels is known, and matched within its step. | Random for the waits, and `a_channel_that_leaves_a_message_over_is_not_bundled` |

## What rests on another crate

Two conditions are kept by other code, and not checked here. Neither shortcut was deleted.

- Grouped steps are copies of one step because the library makes them so. Lagging past them halved the time of a turn on 16 machines, from 6.4 to 3.2 ms.
- The winner of a search for the least is known by its last key, which the library makes the rank. That is part of the operation's definition, and has no slower form.

## What this reading found

[A barrier in an inner loop](bugs/barrier-in-an-inner-loop.md), [a tiny constant that is divided](bugs/tiny-constant-divided.md) and
[a product that underflows](bugs/product-underflows.md). The random programs found [a speed at rest under a root](bugs/kinks-taken-for-marks.md).
