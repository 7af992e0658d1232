# A fixed point needed twenty times the memory

**Found by** an independent test of the solvers and slopes.

**How it showed.** Jacobi's method on 32 x 32 cells and four ranks needed 31 MiB a rank, where 0.3.0 needed 1.6.

**Cause.** A loop that waits for all ranks in each turn is planned with two turns' messages. The new test of convergence lies in an inner loop, which hid its sums from the plan.

**Fix.** Each reverse turn takes a sum outside that loop.

**Test.** `test_a_fixed_points_reverse_plans_no_room_for_the_messages_of_all_turns`.

**Cost.** One more sum in each reverse turn. The test's model still needs 14.6 MiB, since the record has room for [four times the turns](fixed-point-fails-beside-a-pond.md).
