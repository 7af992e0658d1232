# A sick machine held jobs, or failed them

**How it showed.** A node still sent heartbeats, while its disk gave errors or hung, its workers always died, or it could not reach the holders of an
input. Jobs went back to it for ever, or failed after 20 attempts, while sound machines stood idle.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** A setback named no machine unless it was a cut link, a full disk or a kill for memory, and a job prefers the machines that it has had. Any error that was not known to
pass failed the job. And a worker that is stuck on its disk still sends pulses.

**Fix.**

| Sign | What follows |
|---|---|
| A node's trial write fails twice, or takes 15 s | The leader gives it no work, and takes its jobs off it if another machine is fit. |
| A third crash on one machine with no ground gained | The job shuns it. The first two do not count, since that machine still has the job's inputs and payloads. |
| A read from the store fails after 8 s in which no node went down, or seven times on end | The job shuns the reader. |
| A panic, or an error of a running worker or a compiler that is no model's and no refusal | The job shuns the machine. The third with no ground gained ends it, as a bug. |
| Getting ready takes 15 minutes, doubled for each setback, or saving fails for 5 with enough nodes up | The job shuns its lead. |

A deadline for each stage was the other way to find a hung disk. But fetching inputs or running a step may rightly take any time, and one byte may not.
The trial write is not synced, so a disk that is only busy passes.

**Tests.** The simulation's scenes `dead disk`, `hung disk`, `dying workers`, `failing workers`, `all sick`, `bug` and `no store`. The two long deadlines have none.

**Cost.** A file is made every 2 s on each node, and less often in a large cluster. A bug is reported after three attempts, and not one. A machine that is cut off from the store
in silence was [left late](cuts-that-took-thirty-seconds.md).

**What failed.** A tester found that all three tries could go to one faulty machine while the sound one restarted. A machine's further errors now
do not count while another member is untried, for 60 attempts. The scene `one opinion` has it.

That tester also found that a job which fits no machine waited for a sick one, and was never refused. While one is sick, every submission is now planned as it is
taken in, as while one is down. The scene `sick refusal` has it.
