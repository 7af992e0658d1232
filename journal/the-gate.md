# The gate

## The problem

`.ci/run` took 3,911 s on 32 cores, and failed now and then. It ran a build and four rounds, one
after another, and a failure skipped the later rounds. Two rounds left most cores idle, and the last
crowded them. No run had recorded what a test took.

## What the tests cost

The first version of the queue recorded every test, on 12 cores. That took 2,400 s, without the
linters and the oldest libraries. A test's processor time is that of the cores that it was pinned
to, since its nodes are not its children.

| Suite | Tests | Seconds, added up | Processor seconds |
|---|---|---|---|
| `tests/`, on two cores each | 763 | 8,240 | 8,090 |
| of which take over 30 s | 82 | 4,900 | |
| `python/tests`, two to a pair of cores | 5,876 | 5,560 | about 3,600 |
| The same, with every array large | 784 | 1,020 | about 600 |
| The simulation | 34 | | about 4,000 |
| Random programs, with 120 of them compiled | 6 | | over 2,500 |
| Rust's other tests | | | about 1,300 |

A test of `tests/` uses one of its two cores on average. So 16 pairs of cores have about 13,500 s of
work, or 850 s each, and what they leave unused is more than the work at idle priority needs.

## The design

**One queue, in which a task is a new pytest process.** The other option was pytest-xdist with a
scheduler of our own, which was not built. Its processes live on, so the tests that share a file's
cluster come in a changing order, leftover nodes crowd later tests, and Rust's programs and the runs
with other libraries need queues of their own. A process costs 1 to 3 s, and there are about 370.

**Two cores, and not one.** The product asks how many cores it has. With one it would trace without
forks and run without threads, and the tests would show less. The test of 512 processes gets all
cores, since fewer would lengthen its workers' patience. It took 12 s on 12.

**Idle priority needs a session of its own.** With autogroups Linux shares processors among sessions
first, and only then by priority. So an idle task also makes its own autogroup nice.

**Random programs are not idle,** though they first were. They count a run of two minutes as hung,
which a busy small machine would bring about. Their number also went by the cores, at ten compiled
programs each, which is 2,900 processor seconds on 32. Now 64 are compiled on any machine, and
`make soak` has 400 more. Each pass of theirs is verified, which a release build had left out.

**Kernels are built once,** by a script that stands in for `rustc`. The fault tests' reference run
then takes 2 s or so and not 6 to 9. Sharing those references too would save about 1% more, and was
left out. The first run gave that script to the test of the wheel too. Cargo took it for another
compiler, and built everything again, for 1,444 s on two cores.

**Python's bytecode is kept,** even where the environment turns that off, since thousands of
processes import the package.

**Tests that write gigabytes take turns,** two at a time. Nine of them take about equally long, so a
queue would start them together.

## The build

A cold build took 10 minutes: 2 for pip, then the package, the command and the test programs. Only
one feature differed between the product and its tests, tokio's `test-util`, but that built tokio and
every crate above it twice. The whole workspace now has it, which costs a node one load of a flag
when it reads the clock. pip runs beside cargo, and the test programs are built at idle priority
while the first tests run.

## Tests that race their jobs

A fault test waits for a checkpoint in the forward sweep, which comes 2.2 s after the start. A record
of every such wait showed how little room there was.

| Job, with `--delays` | Steps | The step at the first checkpoint |
|---|---|---|
| The usual one, on blocks | 5,000 | 2,000 to 2,600 |
| The same on plain ranks | 5,000 | 1,200 to 1,650 |
| With a second start, on blocks | 5,000 | 2,760 |
| The same on plain ranks | 5,000 | 3,140 |

Plain ranks spend their time in the delays themselves. Blocks send seldom, so an engine twice as fast
would have ended the sweep first. Under `--delays` several blocks now take at least 0.75 ms a step,
where they took about 0.9. It is a limit and not a pause, so those jobs lose no time. It does slow the
jobs of `tests/test_comparison.py`, whose steps were quicker: two of 40,000 steps now take 110 s each.

Two other ways were rejected. Longer jobs change the workloads, and race the next engine. Stopping
the workers from outside is itself a fault, which the cluster notices.

[A hold](holding-a-job.md) has since ended most of these races.
The limit did not cover one job, of 150,000 steps on one block and with no delays. Its faults had
landed by step 47,000, so an engine three times as fast would have left it no room.

## A test with little room

In `test_heavy_load_is_no_failure_and_hides_none`, `rustc` gets a twelfth of a core. On plain ranks it
needs 14 s of processor time, and so about 200 s, and the job then runs for 77 s. That was
beside other tests, and the wait for the job took 224 s of the 240 allowed. On cores of its own it took 113. The compiler is a part of this test's workload, so
it takes no shared kernels. Each second that is added to compiling costs it about twelve.

## A slow product

Some calibrations of a few numbers took two minutes. Their node's log showed that every second job
waited 0.9 s in the queue. A series keeps its seats for its next job, which was known by its program,
and a comparison has another program. Gauss-Newton's tangents and adjoints, which have no series, took
turns in the same way: one file's jobs waited for 465 s in 11 minutes. The seats now go free when
their user's next job comes, in the same series or likewise in none.
The first guess had been the disk, but a folder in memory changed nothing: 22 to 23 s, against 24.

## A node's growth on two cores

`test_ten_times_the_jobs_take_no_more_of_a_node` allowed 7 MiB, and failed both times that the queue
gave it two cores, with 7.4 and 8.9. The first guess was a passing peak, but later readings stayed as
high. Huge pages were no cause either. Three more runs on two cores grew by 5.5 to 7.1 MiB, with up to
62 threads, and three on twelve by 3.9 to 4.5, with about 30. So the test gets all cores, as it had
before. Most of the spread then turned out to be glibc's caches for threads, so its node now runs
without them, and may grow by 5 MiB. Its count of threads can still fail on a machine of two cores,
until a node bounds its threads for the disk.

## Before and after

| | Before, on 32 cores | With the queue |
|---|---|---|
| A cold build | 600 s, with the test programs | pip takes 150 s beside cargo, and the tests start without waiting for their programs |
| The whole gate, from a clean clone | 3,911 s | 1,161 s, of which the queue took 880 |

That run was on 32 cores, with some other work beside it. It ran 8,956 tests, and one failed, through a real fault of the product.

At the release it has about 9,300 tests. It took 18 to 20 minutes on calm hosts, and 26 in one run from whose processors the host took 2,846 s. In that run one test failed because it had relied on what earlier tests left in their store,
and one because joining two lone rows now needs `allow_gaps`.
