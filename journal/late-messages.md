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
| Estimate from the program, and add what the schedule leaves of the budget | Chosen. What is more than that now [waits on disk](#waiting-on-disk). |

Two things came up on the way. A late message's cotangent comes early, so its sender needs room in
reverse, even if it receives nothing. And snapshots taken in reverse held those cotangents, which
only a durable checkpoint needs.

What remained: when the planner fills a budget with snapshots, little is left, and a model that is late
by its conditions alone is stopped though fewer snapshots would have fitted it.

## Planning again, which was undone

For a while, a rank that outgrew its room ended the epoch, and the job was planned again with more. It had to start from its inputs each time, even 40% into a reverse pass.
Two late ranks took 13 plans to fail, and a ring of 12 took up to 11 and did not run in 8 piles of messages. If no schedule had the room, an accepted job still stopped.

## Waiting on disk

Two jobs with one program, whose inputs differ only in a number that the state turns into a delay, cannot be told apart without running them. So a refusal cannot be exact, and
the only way to keep an accepted job inside its budget is to make its memory independent of the delay.

| Option | Outcome |
|---|---|
| Hold the sender until there is room | A delay line deadlocks, since the receiver's later step needs the sender's later steps. |
| Put payloads on disk, and keep envelopes in memory | Each snapshot still grows by about 100 bytes for each late message, so late scalars gain nothing. |
| Write each snapshot's messages out whole | The reverse pass takes about one snapshot a step, so it would copy the whole line at every step. |
| Queues whose older part is on disk, in pages that never change | Chosen. |

Every place where messages wait is one type, `comm/src/queue`: the mailbox, the messages of later turns, the unmatched ones, those of repeated steps, cotangents, and the
copies in a snapshot. A queue that passes its room writes what it has in memory as pages of up to 64 messages. It keeps a reference to each page and a mask of the messages that
are still its own. Small pages are read back and written again with the next, until they are full. A snapshot shares the references in runs of 32, and a page's room on disk is used again when its last reference goes. Matching looks through pages and memory in one order, so no
match can change. A durable checkpoint streams the messages one at a time.

A search cannot return an error, since the matcher is called from everywhere. So a disk's failure is left with the worker's `Annex`, and every call that waits looks there before
it gives its result. No checkpoint is complete after one.

One bound is left, on what a rank leaves waiting: what was planned, its budget and its share of 4 GiB together. Without it, a model that sends a field in each step and never receives it would fill the disks
and be taken for a machine's fault. It is judged a window late, when all that it counts has surely arrived, so timing cannot change the verdict. The earlier designs could hold at most a third of a budget.

## The rules, as of 0.3.0

The plan makes room for what the program shows:

- the messages that must be waiting at the end of any step, where only the step's number decides who
  sends and receives, as in a delay line;
- every request that a loop's state carries, or that nothing waits for;
- all that a loop or a stretch receives on a communicator on which no rank sends meanwhile;
- one step's receives, unless they always come from the same source within one loop. An inner loop
  that only receives counts with all its turns.

Lateness that the state or an input decides cannot be foreseen, nor can that of a send whose
destination is computed. It may use what the schedule leaves of the budget, or with no budget a
share of the machines' free memory, which `plan` does not show. Messages and cotangents that find no
room there wait on the node's disk, in one copy each. The job is slower for it, but keeps its budget
and its bits. A message stays there for as long as any snapshot holds it, so many snapshots can keep
far more than is waiting at any one step. They keep no more than the largest backlog each, and no
more than all the late messages together. If that would take over half of a disk's free space, the
job makes do with fewer snapshots, and gives up those on disk first. It may then repeat more steps
than `--max-recompute` allows. That is a known issue. A disk that has no room even for the messages
of four snapshots counts as full, and the job's status says how much they had come to.

Two more known issues are that `--disk` does not count these messages, and that the budget is not
charged for their index. A rank holds about 130 bytes for each page, which has 32 to 64 messages or
about 32 KiB or more. Each snapshot that has any holds up to 2 KiB more, and a byte for every four
pages.
