# HTTP callers that hang up, on two cores

**Problem.** On two cores, `TestUnderFaults/http` [missed its 30 s for progress](ci-time.md#the-black-box-test-over-http) in half of the trials with a lossy node, and in all of them beside a model search.

**Method.** The black box ran with `--seed 2008 --duration 1s --round 8s --retention 4s --http --secure --ranges 30 --rate 1000` on two cores, beside two busy loops. That left it about 1.3 cores.
The caller traced its connections with `httptrace`. The machine was busy, and there are few runs of each form.

## What the failing runs showed

- The lossy node was found within 10 s in one run that still failed, so a late verdict is not the cause.
- The profile was flat. Handshakes took about 12% of it, so cheaper cryptography could not have been enough.
- The caller made 7,407 handshakes for about 11,900 requests. In HTTP/1.1, to give up a request is to close its connection.
  A new one took about 100 ms, and most calls have 150 to 500. So each timeout made the next more likely.
- The caller sent no deadline, so a write that it had given up kept its place at a key for 3 s, ahead of every younger request.

The caller claimed to behave as the TypeScript client does. But that client and the Python one both send `Ebb-Timeout-Ms`, wait for the node to end the request, and keep the connection.

## Each difference alone

| The caller | Time to serve | Handshakes |
|---|---|---|
| Hangs up, and sends no deadline | failed in 3 of 3 | 7,407 in the one that was counted |
| Hangs up, and sends its deadline | 14.4 s, and one failure | 3,856 and 6,540 |
| The same with no limit of a second on a try, and no deadline on batches | 28.8 s | not counted |
| Stays connected, and sends no deadline | 20.6 s, and one failure | 1,419 and 1,606 |
| Stays connected, and sends its deadline | 6.8, 7.8 and 9.9 s | 701 to 821 |
| The same, but still hangs up on a try that has taken a second (chosen, as `--deadlines`) | 5.7, 7.1, 7.4 and 9.4 s | not counted |

Either cause is enough for a failure, which is why the header alone had cured nothing.
Beside the search of the epochs model, three whole runs with `--deadlines` passed, on the three seeds that had failed. They served in 4.2, 4.4 and 7.3 s.
The other nine trials passed once each beside the busy loops, in at most 11.3 s.

## The choice

The nodes were at first unchanged. Cancelling a request at its leader needs a new message, and would at best come close to the second row. HTTP/2 would let a caller give up without closing, but the port gives all HTTP/2 to etcd's protocol. A cure in the nodes probably needs both, and neither was built.

`TestUnderFaults/http` now uses `--deadlines`. Its calls, their time limits, the faults and the checks are as before. A call still returns at its deadline with an unknown outcome, and a copy still overtakes a try that is running.
It catches a node that ignores idempotency keys, with "applied twice".

Plain HTTP libraries do hang up, so the old form stays unchanged as `TestUnderFaults/hang-ups`. It is skipped on fewer than four cores, and its failure there is a known issue.

## Cancelling at the leader

The first half was built later. A router whose caller cancels sends `CancelTxn` to the node that has the try, and does not wait. The replica brings the waiter's deadline forward, so it allows nothing that a shorter timeout would not.
Nothing is sent when a deadline passes, since the node knows of that.
`TestWriteLeavesItsQueueWhenItsCallerHangsUp` shows it. The handshakes remain, and by the second row above they are enough for a failure, so the skip on fewer than four cores stays.

That test at first passed with the cancel taken out. It slept, and was content if the write was missing in any one of thirty rounds. It now queues a younger write behind, and needs three rounds running. Without the cancel it failed three runs of three.

## Cancelling at the coordinator

The records of failed runs showed that only a few hot keys missed the limit. Their transactions and current reads span ranges, so the cancel missed them. Each stayed for 3 s, while its caller left after 300 ms and sent the next.
The calls that demand progress hang up after a second, and each new try began at the back. Now [both kinds are cancelled](bugs/write-stayed-queued-after-its-caller-left.md).

These are seconds to serve, on two cores of a machine with two to four times as much work as cores. Runs in one column were partly side by side.

| Cancelled | A link drops large packets | A node loses packets |
|---|---|---|
| Only at the leader | 14, 25, failed | 17, failed |
| At the coordinator too | 7, failed | 11, 16, 21 |
| Current reads too | 9, failed | 8, 17 |

I first cancelled reads inside the node, with no message. That did nothing here: the HTTP API reaches even its own node through a connection.
Then I named each read in a new field, which a node of 0.4.0 refused. It now goes by `Request.call`.

## A limit of the test itself

One of two runs with the test built under `-race`, at a load of 125, stalled in the test's own process. 6,100 goroutines waited for the lock of the proxy that also carries the nodes' traffic.
2,300 handshakes were open, since `net/http` goes on with a dial after its request has ended. CI does not run this test under `-race`. A `TLSHandshakeTimeout` might prevent it, and was not tried.

With five to eight times as much work as cores, the builds with and without the newer cancels both failed in six pairs of runs out of six.

## On a crowded machine, hanging up is not what fails

These ran at low priority on 32 cores, from a host that also took up to a third of the time. One cluster that was measured got two cores in all, and a fifth of that went on handshakes.

| Run | Load average | Passed |
|---|---|---|
| `hang-ups` | 130 to 160 | 0 of 6 |
| `http`, whose callers stay connected | 145 to 165 | 0 of 3 |
| `hang-ups` at release 0.4.0 | 150 to 180 | 0 of 4 |
| `hang-ups`, later | 80 to 140 | 1 of 13 |
| That, with a current read counting as 3 s older once it has waited 300 ms | 100 to 120 | 0 of 6 |

The records show three kinds of failure.

- In the worst, hardly any call succeeds, and a transaction takes half a second even after the traffic has stopped.
- With more CPU, only the hottest keys miss the limit. In one run they were offered 28 transactions a second, and under two a second succeeded. A current scan that is given up after a second never reaches the front of their queue.
- Rewinds of those keys begin faster than they commit, so the status keeps listing some as stuck. The test then prints "slow to answer", probably from a last check that ran out of time.

The last row was aimed at the second kind. Its runs failed like those beside them, so it was not kept. It would take turns from writers, and needs a quieter machine to be judged.

## Still there after credits and news

Twelve black boxes ran side by side, each on two cores beside two busy loops, with the seeds 2007 and 2008. Each was cut off after 75 s.

| Build | Callers that hang up | With `--deadlines` |
|---|---|---|
| Release 0.5.0 | 24 of 24 failed | 6 passed, 1 failed and 5 were cut off |
| With credits, and [news of dead nodes](news-of-dead-nodes.md) | 20 failed, and 4 were cut off | All 12 were cut off |

So neither helps, as one would expect: the connections that are lost are the callers' own. The last cell is explained below. Without the busy loops, on a crowded machine, three runs that hung up served in 3 to 13 s.

## With deadlines, starved nodes do worse than at 0.5.0

Two things make those runs longer. One is the test's new work. Its fixes leave records that a purge must see collected, and the meta range keeps a minute of history. That wait took 56 s with the fixes, and 10 and 12 s without.

The other is the nodes. One black box, with its fixes, checks and live restores taken out, drove both builds with `--http --deadlines --secure --ranges 30 --duration 1s --round 8s --rate 1000 --retention 4s`. Each run had two cores, and the builds ran side by side.

| | Nodes of 0.5.0 | Nodes of `6dda4d6e`, or just before |
|---|---|---|
| Beside two busy loops, seeds 2007 to 2010 | 4 passed, and 2 missed the demand for progress | 1 passed, 4 missed it, and 1 had not healed at 135 s |
| On a crowded machine, seeds 2007 to 2012: seconds to heal | 1.8, 9, 4.1, 4.7, 1, 18 | 4.9, 89, 0.5, 6.5, 38, 19 |

No run that was judged had a wrong answer. Six pairs are few, but both rows lean one way. The slow healings that were read all waited for a queue of rewinds of the same keys, which begin about as fast as they commit.

The cause was not found. The steps of a rewind take about as long in both builds, though `later-rewinds` shows in more of the new one's. A selective rewind now also lists the jobs in each round. The comparison is not exact either: only new nodes give routes, and old ones refuse a few rewinds for a guessed counter. Next, run the same pairs without `--http`, and bisect.

## On two cores of their own

With nothing else on its two cores but the busy loops, the run of `TestCallersThatHangUpStarveBusyKeys` failed twice of twice. It failed three times of three after [the shorter turns at a locked key](hot-keys-behind-a-queue.md), and so did one run with `--deadlines`.
In every run the call that missed its limit was a current scan. But it is not only busy keys that starve. About 10% of all gets succeeded when callers hung up, and 25% with deadlines, and those took 180 to 490 ms.
The cluster is offered several times what it can serve, so most calls run out of time half done. HTTP callers have no [throttle](overload.md), and a node does not refuse a request that it is unlikely to finish. That is the next thing to try, and was not built.

## A stray fence

My first guess was more round trips. In the simulator, 20 rewinds of the same busy keys began a second apart, over slow hops. With the simulator's tiny limits the new build looked far worse: where 0.5.0 cleared them in 24 s, it had not in 20 minutes.
But there only four transactions may change sides inside a fence, and a piece holds 32 bytes. With a real node's limits it went the other way. These are the seconds to clear after the last began, in one seed.

| Hops; rewinds | 0.5.0 | `2acc451a` |
|---|---|---|
| 20 ms; all by tag | 17 | 15 |
| 30 ms; half by tag | 58 | 41 |
| 30 ms; all by tag | 82 | 58 |

Real nodes showed it. Two clusters of five nodes, one of each build, shared two cores. Each took about 400 transactions a second on 240 keys in 30 ranges, and 40 rewinds of all of them, begun 200 ms apart. So 8 s is the least time.

| Nine pairs each | Seconds until the last had ended: median, and worst | 0.5.0 beside it |
|---|---|---|
| Before | 9.4, 13.4 | 8.2, 9.5 |
| With [the stray fence](bugs/aborted-repair-left-a-fence.md) turned away | 8.5, 10.4 | 8.1, 9.9 |

What is left is the fence's own wait for the slowest range's locks. Its median is 20 ms, against 10 at 0.5.0. I did not find out why, and did not repeat the black box's pairs above.
