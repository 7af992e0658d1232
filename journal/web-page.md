# The web page, curl and monitoring

A lab wants to see its cluster with nothing to install, and to script it with whatever it has. Three things stood
in the way. No browser trusts a cluster's certificate. A job could only be sent as hashed blobs of raw
doubles, and came back in an internal encoding. And the cluster forgot how a job had spent its time.

Only the options with figures were built. The others were ruled out by the reasons given.

## Reaching the page

| Option | Verdict |
|---|---|
| Open a node's port, and accept the warning | Teaches users to click through it, and is tied to a node that may die |
| A plain HTTP port on the nodes | Tokens cross the network in the clear |
| A proxy on loopback, with a cookie | Cookies ignore ports, so another local user's server would be sent it |
| **A proxy on loopback, with a secret in the path** | Chosen |

The proxy is the ordinary client, so it checks the certificate and passes on to another node. It only passes
reads, so a leaked link cannot cancel a job. It opens no browser, since the link would show in the list of processes.

The page is plain modules, built into the binary. One function makes all elements, and only makes text
nodes of strings. The content policy forbids markup from strings as well.

## Jobs from curl

A form needs the program decoded, to find its inputs and to check those that shaped it, and nodes never decode
programs. Doing it in a worker would have meant a second copy of the client's checks and of the `.npz` code. So
the node runs the client, with the user's token. The job has the id that the command gives it, and the
result is the same file. The price is a process and one more copy over loopback.

Uploads by hash still leave the check of shaping inputs to the client, which the manual says.

## Where the time goes

A profile reads the clock twice for each kernel call, which is too dear for every job. But the lead hears of progress five
times a second anyway, and workers already time their ranks' turns. So the lead adds up the phases, and they ride on
reports that it already commits. No rank does anything new. The cost was not timed. Recomputation cannot
be told from the adjoint this way, so only its steps are counted.

At first only a saved attempt was broken down. On the page, a job that lost a machine after 6 of its 11 s then showed
6 s in red, though it had gone on from a checkpoint of its reverse sweep. Now each checkpoint carries the phases so far. The same
scene, in a run of 23 s, shows 0.2 s as lost.

Keeping attempts took the ledger, at 2,000 gradients a day, to 3.5 MB, past the 3 MB that its test allows. Most of
a receipt turned out to be hashes in hexadecimal. As bytes, the ledger is 2.7 MB with the attempts.

## Sizes

One node on loopback, on 32 cores under a load of 150 to 170. The median and the worst of 9 requests, or of 3 for results.

| With 8,000 jobs queued in 400 series | Median | Worst | Answer |
|---|---|---|---|
| `/v1/jobs`, which the page could have polled | 31 ms | 46 ms | 3.6 MB |
| `/v1/listing`, cut by the leader | 4 ms | 8 ms | 22 kB |
| The same with a search | 6 ms | 8 ms | 22 kB |
| `/v1/series` | 8 ms | 15 ms | 6 kB |
| `/metrics` | 2 ms | 10 ms | 31 kB |

| With three gradients of 3200 x 3200 | Median | Worst | Answer |
|---|---|---|---|
| `/result` | 0.68 s | 0.72 s | 246 MB |
| `/result.npz` | 1.66 s | 1.83 s | 246 MB |
| `/maps` | 0.60 s | 0.63 s | 3.6 MB |

That job's form, of 246 MB, was accepted in 1.8 s. Chromium showed the first rows of the long queue 0.4 s after it
was given the link, and drew a made-up list of 1,000 machines in 0.2 s.

The engine knows no masks, so a map takes an exact zero for land. In a coastal gradient of 300 x 400, the peaks were 50 to 30,000
times the 98th percentile, which is why the colours stop there.

## Metrics

Passing each scrape on to the leader would give one address for the whole cluster, but its counters would
jump at every election. So each node gives its own, and Prometheus finds the nodes by service discovery.

Prometheus 2.42 was refused at service discovery until the manual's example spelt out `type: Bearer`. Only running the real program showed that.
