# Slow links

## Writes

The store asked one more node for each second without an answer, and gave every write 30 s. Over a slow link the stand-ins crowded out the copies that were needed,
so [a save](bugs/slow-links-never-save.md) or an upload might never end. That file has three earlier attempts.

The sender cannot see a write's progress, since a chunk of 2 MiB vanishes into the system's buffers. So the receiver sends an empty frame four times a second while a request is
still arriving. A fast link never carries one, and so behaves as before, with a stand-in for a hung disk after a second.

| Question | Rule | Why not otherwise |
|---|---|---|
| When is a write given up? | 30 s after its node last took more in | By each connection, a flow that waits out TCP's pauses beside its siblings would look dead. |
| When does it get a stand-in? | As before, unless it moves and writes to two nodes have been slow within 30 s | With "never while it moves", one slow receiver would hold up its neighbour's checkpoints. |
| And the copies that nobody waits for? | They are dropped after 30 s, and left to repair | They would pile up in memory beside one slow receiver. |
| And reads? | They keep their 30 s | A job is promised to leave a machine that cannot fetch its inputs. |

A save that fails now keeps the chunks that it has stored. A client whose patience is over asks the node whether it is still storing, since a second attempt would only send the same again.

| An input of 32 MiB on five real nodes, at a load average of about 60 | Before | After |
|---|---|---|
| 10 Mbit/s, where three copies need about 85 s | 204 s once, and twice no end in 240 s. It was sent nine times or more. | 97 s, and 132 MiB sent |
| 40 Mbit/s | It was taken. | 24 s, and 93 MiB sent |

These changes were measured only together.

`TCP_USER_TIMEOUT` also ends a connection whose reader leaves its window shut, which a comment had denied. A snapshot is the one message of Raft's that fills a window,
so it now has a connection to itself, and is judged by its progress too. That was not tried on a real slow link.

## A job

A machine with a slow link makes all wait alike, so the times of their threads name no straggler.

| Option | Verdict |
|---|---|
| Compare the waits for halos | In lockstep they are equal. |
| Compare the pace with the job's own earlier one | It misses a link that is slow from the start, and names no machine. |
| **Chosen:** while every machine is idle for two thirds of the time, each times 256 KiB to the next two | A job that computes pays nothing. |

A machine is left if its better link, one way or the other, is three times as slow as most, and its job's bytes would fill 60% of that. Without the second test, a job that only
waits for round trips would leave a machine whose link is slower but ample. With two machines, nothing tells whose link it is.
