# What a lightly loaded node spends on waking

**Problem.** At 4,167 requests a second each, three nodes were to spend half of release 0.3.0's CPU. `perf` showed no large part left to remove.

| Part, under the billing mix | Share |
|---|---|
| Writing to sockets, which on loopback also delivers | 19% |
| The replicas' work, with Raft | 22% |
| Going to sleep and waking, in Go's scheduler | 13% |
| Reading and decoding | 13% |
| The log's writes and syncs | 9% |
| Inserting into the memtable | 6% |
| The runtime's monitor thread | 2% |

A node's threads slept 20 times in a batch of 16 requests. Eight of those were the poller's and five the sync's. Six were Go's: whenever a turn signals a task, the runtime wakes a second thread to look for it.
Half of those signals were to the task that syncs the log and the one that reads lists. Nodes of one core were about 15% cheaper than nodes of two, so this looked worth having.

## Trials

In `9c5615d2` the trials take turns of a quarter of a second in one running cluster, in a shuffled order, about 54 turns each. That cancels the drift of the machine, which was crowded. On an idle one a wake-up costs more, so these may understate the gains.

| Trial | CPU, ± 0.025 | Sleeps an operation |
|---|---|---|
| None | 1 | 1.01 |
| Those two tasks are signalled through Go's poller, and so run on the thread that signalled | 1.00 | 0.92 |
| A second worker joins only for four times as much waiting work | 0.98 | 0.98 |
| The engine takes applied writes every 100 ms, not 20 | 0.99 | 1.01 |
| Those three together | 0.98 | 0.89 |
| `GOMAXPROCS` is 1, which bounds all such gains | 0.93 | 0.73 |
| A batch at every sixth beat, not every third | 0.94 | 0.86 |
| Commits [do not wait for the batch](fewer-packets.md#early-commits) | 1.06 | 1.08 |

None was kept. One processor would put every flush and collection in the requests' way, and the longer batch adds 2 ms to a put and 6 to a transfer. What is left is mostly one read and one write for each request, and waking cold for each beat.
