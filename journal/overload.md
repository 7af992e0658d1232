# Overload, and losses under a wide job

All runs had the nodes as processes. Unless it says otherwise, a figure is one run on an idle machine of 32 EPYC cores, of which the controllers shared two.

## The problem

Raft had a thread of its own, so [it seemed](elections.md#what-failed-and-wrong-guesses) that a crowd could only slow answers down. `failover.py --scenes crowd` has 8,000 callers ask
for the list of 1,000 machines again and again, half of them on a new connection each time. Raft held, with no election. But heartbeats share their threads with users, and
the leader gave up on 994 and 971 of the 1,000 sound nodes.

## What each step gained

| Added | Sound nodes given up | Answers in 22 s | Another user's job |
|---|---|---|---|
| Nothing, two runs | 994, 971 | 3,274, 3,716 | not tried |
| Turnstiles for users' handshakes, for requests, and at the leader before and after Raft confirms its lead. Users take turns, and get a 503 after 2.5 s. (8cc83d72) | 0 | 1,339 | 12.5 s, when the crowd had left |
| Handshakes take turns by host, and nodes' handshakes wait too | 0 | 2,268 | 1.2 s |

A *turnstile* is a lock that is held across one yield. It lets a request through each time that the ready tasks have had a turn, so it needs no measure of load.
Plain turnstiles alone (6b3aa284) were tried only on 40 nodes of a busy machine: 17 nodes were given up without them, and none with them, with 52,390 and 75,630 answers.
The second at the leader and the 503 came from reasoning, and were not measured apart. One round of Raft releases thousands of requests at once, and a leader carries out calls
whose callers have gone.

| Not built | Why |
|---|---|
| A limit on requests under way | Many wait for a silent node, or are held on purpose, and would use up the places while the cores idle. |
| A rate for each user | No one rate suits both a status and the list of 1,000 machines. |
| Threads of their own for users | They share the ledger's locks with heartbeats, and on two cores would still take half. |

**The cost** is that the crowd itself gets a third fewer answers, since the leader now has 1,000 nodes to keep. About nine in ten of its requests get a 503.

## Losses under a wide job

The job has a rank on each of 1,000 nodes in three zones, while four users run small jobs one after another. The loss comes at its first checkpoint. Every result had the bits of a run on one machine.

| Loss | First step | From the loss to going on | Recoveries | Longest wait of a small job | Sound nodes given up |
|---|---|---|---|---|---|
| A random tenth | 7.5 s | 8.5 s | 1 | 6.1 s | 0 |
| The leader's zone | 7.4 s | 14.5 s | 2 | 13.8 s | **1**, 28 s after the loss |
| The same, once nodes' handshakes waited their turn | 7.5 s | 14.9 s | 1 | 9.0 s | 0 |

The log of the node that was given up was not kept. The guess was that it had just been made a controller, and was called by 665 nodes while it shared its cores with dozens of others.
To test that, two of 660 idle nodes were held to 3% of a core: the spare that was next in line, and a bystander. Then the leader was paused. Without turns for nodes' handshakes, the spare
was given up 23 s later, 4 s after it had become a learner. With them it was as busy, but stayed, and got its vote. The bystander stayed in both runs.

A zone takes longer than a tenth, since an election comes first, and the last of 334 nodes were given up only 9 to 10 s after it.

## Light users

With the leader and one more node silent at the peak of 400 users, light users' worst 1% waited 7.13 s for a start, against a target of 7 s. In the queue alone it was 1.63 s. All 1,144 answers were right.
With 100 users on a busy machine, jobs that came during the loss were accepted 5.5 s after it. The election takes about 3.5 s. The rest is most likely the check that an upload is whole, which is made
twice, asks two holders, and turns to the third only after 1 s. Two earlier runs, with longer large jobs, were cut off before they had ended, and gave no figures.

Asking all three at once would read half as much again in every check, and was not built. A node now remembers who has owed it an answer for 1 s, and then asks the next holder at once. In a test, 19 checks beside a silent
holder wait 1 s in all. **The target has not been measured again**, for want of an idle machine. At a load average over 200, two full runs did not end in 220 s. With 70 users, the worst 1% were 35 and 28 s without the change, and 32 and 18 s with it, which is noise.

[Real machines](a-thousand-machines.md) then showed three more ways to give up a sound node.
