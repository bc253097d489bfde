# Serving at the peak when three times that is offered

## The problem

At three times its peak the cluster should keep 80% of it. It kept about 60%, with its nodes half idle. The runs below have three
nodes of one core and 512 MiB, under the billing mix, from one client with up to 65,536 calls open. Most were on a crowded machine,
so only large differences count.

We expected to find work done for callers who had left. The profiles showed three other things, each hidden by the one before.

| Found | Change | Served a second afterwards |
|---|---|---|
| | | 56,000-60,000 |
| A batch of requests kept all its memory until its last answer. Some seventy claims queued at hot accounts held a node's whole budget, so it refused everyone: 1.7 million refusals on one node. The client spent five cores on retries. | Each request has its own memory | 46,000, with 250 elections |
| Without that accidental brake, tens of thousands of requests sat in the nodes. | Clients hold requests back | 79,000-92,000 |
| Each write compared its keys with those of up to 2,048 waiters, a third of the busiest node's CPU. | A sketch of the keys in the queue itself; claimants may fill only half of it | 131,000 |

The last row also has the shorter [turns at hot keys](hot-keys.md), which arrived at the same time.

## Where the excess should wait

A queue inside a node delays every step of every commit, with locks held, and every heartbeat. A refusal costs a round trip and
comes back. In the client a waiting call is a parked goroutine. We built only the third of these:

- **Stop reading the connection.** It needs no change to clients. But the node cannot see how long a request has sat in a socket, and a claimant's commit
  would wait behind all the reads before it.
- **Pace each client by rate.** It does not slow by itself when a node stalls.
- **Limit each client's requests in flight to each node.** A node marks its responses *busy* when a turn of its loop finds too much waiting.
  A marked round trip takes a fifth off the limit; any other adds twice its square root. No request is wasted to carry the signal.

The signal leaves out requests that wait for locks, and a request stops counting against the limit after 100 to 200 ms. Otherwise one stuck range would
shut out its node's others. The later steps of an update skip the client's queue. A call that reaches the front with almost no time left is not sent.

The first rule let the limit grow again at once after a cut. In virtual time three clients then got 1,523, 6,823 and 1,654 answers, and stayed so. With no
growth until a request sent after the cut is answered, they are within 6% of each other.

## How much is too much

Separate runs differed by more than any setting. So one run changed the setting every two seconds, and counted each apart.

| Busy at | Operations a second | Transfers a second |
|---|---|---|
| 512 | 77,000; 80,000 | 1,054; 1,083 |
| 1,024 | 101,000 | 982 |
| **1,536** | 108,000 | 948 |
| 2,048 | 109,000 | 795 |
| 4,096 | 111,000 | 744 |

We had first chosen 512, from runs with the data in memory. On a real disk the writes that await a sync fill a small limit, and the node idles.
Letting requests age out after 25 ms gained 8% at 512 and lost 10% at 1,536.

## The result, and what is still missed

These are all the runs of `TestOverload`, which is unchanged. "Shared" is a quiet 32-core machine where two or three runs at once used one disk. "Alone" is one run
on eight cores of a machine that was doing other work.

| Build | Where | Peak | Served at three times that | Share |
|---|---|---|---|---|
| Before | Shared | 78,000; 101,000 | 59,000; 59,000 | 75%, 59% |
| Busy at 512 | Alone | 117,000 | 77,000 | 66% |
| Busy at 512 | Shared | 139,000; 143,000 | 124,000; 111,000 | 89%, 78% |
| Busy at 1,536, without cgo | Shared | 188,000; 182,000 | 153,000; 116,000 | 81%, 64% |
| The same, with cgo | Shared | 153,000; 158,000 | 140,000; 108,000 | 92%, 68% |
| The same | Alone | 118,000 | 94,000 | 79.7% |
| **With a longer pause after a refused claim (shipped)** | Alone | 137,000; 138,000; 174,000 | 124,000; 114,000; 154,000 | 90%, 83%, 88% |

The last three passed, but the pause is too small a change to explain that, and the machine had grown quieter. About twice as much is served as before.
A fourth run, on `eee943c` with the machine and its disk otherwise idle, failed: 127,000 of a peak of 178,000, or 71%. So a shared disk is not the whole cause of the low shares.

The peak is the best of about ten bursts of four seconds, each after a rest; neighbouring bursts differ by up to 40%. The overload lasts thirty seconds and pays for its compactions,
13-19% of a node's CPU and, with the log, about 40 MB a second of writes on each. The shares of 64% and 68% came at the same moment on one disk. We suspect the disk, and did not show it.

Hot accounts still take some 15% of the busiest node. They are offered more turns than they can give, so over half of all transfers fail at the deadline after a
wait that did no good. Refusing a claim that cannot get a turn in time, for good, is the next thing to try. The longer pause cut their refusals from 34,000 to 13,000 in the first seconds of a run.
Memtables twice as large cut compaction from 10.2% to 7.2% of CPU and raised inserts from 11.4% to 12.7%, and we left them as they were.

etcd's clients have no such limit of their own. The node that takes their calls holds them back in its router, and refuses them when its memory for requests is used up.
What the limit costs a client that is never held back, a few atomic operations for each request, was not measured by itself.
