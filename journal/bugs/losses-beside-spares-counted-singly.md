# Machines that were lost together cost a recovery each

**Found by** an independent check of the promises, with 24 real nodes.

**How it showed.** Three of a job's 18 machines lost power together, and it counted three recoveries within 40 ms,
in 2 of 2 runs. With too few spares it counted one. No result was harmed.

**Cause.** The leader gave up on one silent machine at a time in favour of a spare, and each new epoch was seated
on the other silent ones.

**Fix.** It gives up on all the working machines that are late at once, and only when none of them answers.

**Wrong guesses.** The first scene cut the power of machines that came back at once, and the second also counted
the restarts that follow when both holders of the checkpoint are among the lost. Both failed with the fix too, for those reasons.

**Test.** The scene `two spares`. Without the fix, all 17 of 24 seeds that kept their checkpoint counted two recoveries.

**Cost.** While another working machine is late but answers, a spare takes over after the usual 4 s, and not 2 s.
