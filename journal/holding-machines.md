# Holding machines for a wide job

## The problem

A job that needs many machines starves if narrow ones may always pass it. So after 30 s, machines were held for it as
they came free. With jobs of six hours, that [kept idle machines from everybody](bugs/queued-job-shut-out-all-users.md)
for six hours. The aim: no machine stands idle beside a job that it could run, unless it is held for a job that will start
within a stated time.

## The options

Only the last was built. The others were argued.

| Way | Verdict |
|---|---|
| A hold that lapses after a minute | It idles machines for nothing, again and again, and the wide job starves behind longer jobs. |
| Backfilling by forecasts, as in batch systems | A job from HTTP has no forecast, and loops stop early. A wrong one idles machines or starves the job. |
| **Jobs that pass only borrow their machines** | Chosen. It needs no forecast, since any job can take a checkpoint and leave. |

A waiting job is promised seats once the jobs in its way have all passed it, or may be asked to leave for fairness. A job
that has passed is spared for 20 s, and one that has not left a minute after it was asked is no longer counted on. That gives
the manual's 90 s.

## What the simulation found

`crates/controller/src/tests/day.rs` runs the real ledger and scheduler through eight hours of forty users, on 4 to 12
machines, and on until the queue is empty. It checks idle machines, the waits of new users, that all jobs end, and that no job
makes way more than about once a minute. The old queue failed both of the seeds that it was given, after 81 minutes and
after 4 hours. Two wrong guesses of the new one showed in the last check:

| Guess | What happened | Now |
|---|---|---|
| Victims can be chosen afresh in each decision. | When the first had left, the shares had changed, and so did the plan. That victim started again, and was asked again: 11 moves in 442 s. | A job keeps the seats that it was promised, and its victims are asked together. |
| Any job that starts before an older one has passed it. | A job that had been given room for fairness was ousted as one that had passed, and took its share back 2 s later: 7 moves in 206 s. | A job for which room was made has passed nobody. |

It then passed 60 seeds.

## What is left

A wide job whose user has some cores waits for the jobs that ran before it came, unless their users have more than a fair
share. A new leader [tells from the ledger](bugs/wide-job-forgot-who-had-passed-it.md) who has passed whom. A decision
looks at 64 overdue jobs at most, and holds machines for 8.
