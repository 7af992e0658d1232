# An old disk waited 2 s for its witness, where the manual promises 3 s

**Seen.** A storm on blocks, with seed 52, once told a user that there was no such job, 7 s after the job had been accepted. Two of three controllers
had the job. The power was cut, and one of those two came back with an old disk.

**Cause.** A starting controller surveys the others until all answer, or 3 s have passed. It read the clock after each survey. A call to a machine that is off
takes a second to fail, so the last survey could begin just after 2 s. It missed a witness that came back later than that, and the other two elected a log without the job.
The job came back with the witness's transcript, as after a longer absence.

**How it was found.** The build that failed was of uncommitted work, and six builds near it did not tell the same story. So it is not known when that witness started.
A scene that starts the witness at a drawn time ended as the storm had, with the refusal straight after `leading`:

| The witness starts after | Seeds that forgot the job | Earliest such election |
|---|---|---|
| 0 to 2.9 s | 6 of 500 | 4.58 s after the cut |
| 0 to 2.9 s, with the fix | 0 of 500 | |
| 3 to 6 s, which is not promised | 52 of 200 | 4.80 s |

The storm's election came after 4.44 s.

**Wrong guesses.** That it was only the gap that the manual admits. That it came from quicker heartbeats, which take no part in a survey.
That it came from shared rounds of Raft, which were written later. A request shares only a round that has yet to begin, and no commit goes through one.

**Fix.** Only a survey that begins after the grace may be the last. The same now holds for a search for transcripts, a wiped lone controller's
wait for its members, and the search for a later life.

**Test.** The scene `timely witness`.

**Cost.** While a machine is silent, a start takes one more survey, which is 1.1 s. A search for the transcript of a node that has just gone silent takes 2.1 s more.

**What is left.** A storm starts a machine with a chance of 1 in 20 every 20 ms, so 1 start in 2,200 takes over 3 s. A storm can thus still meet the gap that is not promised, and fail.
