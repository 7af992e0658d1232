# Late messages

A model that receives k steps late has k steps' messages in every snapshot. The account charged one
step's, and the measured peak saw none, so a budget could be broken unnoticed. A fixed reserve for
messages older than the window also stopped legal models.

Conditions may depend on data, so no analysis can bound every program. These were weighed on paper.

| Option | Outcome |
|---|---|
| Charge each snapshot the window and the reserve | Safe, but a rank that only gathers gauges under `when` would pay for 16 steps in each snapshot, and it sets the plan for all. |
| Give up a share of the snapshots for every rank that might be late | The coastal model might be, as far as its program shows, and would repeat more steps for nothing. |
| Plan again after a failure, with the measured need | A model's failure would have to be retried. |
| Estimate from the program, add what the schedule leaves of the budget, and hold the run to that | Chosen. |

The run judges the end of each step a window later, when all that crossed it has surely arrived, and
counts the messages that were taken meanwhile. So the verdict does not depend on timing.

Two things came up on the way. A late message's cotangent comes early, so its sender needs room in
reverse, even if it receives nothing. And snapshots taken in reverse held those cotangents, which
only a durable checkpoint needs.

What remained: when the planner fills a budget with snapshots, little is left, and a model that is late
by its conditions alone is stopped though fewer snapshots would have fitted it.

## Planning again

That remainder broke the promise that a job fits or is refused first, so the third option was added to the fourth. A rank that outgrows its
room ends the epoch, and the ledger keeps its bytes. `planning/outgrowth.rs` then chooses the room for the next plan.

| Choice | Outcome, on paper |
|---|---|
| Just what was held | A line that fills by a message a step stops again at every step. |
| Twice that, for that rank | A stop for each doubling and each rank. |
| The most that any schedule leaves | One stop, but with no limit on repeats the schedule has one snapshot. |
| For all ranks, twice what was held, and at least an eighth of the most | Chosen. At most four stops before the most is reached. |

If not all ranks can have what one has held, as beside a rank with a large state, its class gets that, as it would if the program showed it. What is left is shared out evenly.
At first only the rank itself did, so each of the others had to stop in its turn: two ranks took 13 plans to fail.
