# One lossy node stopped a busy cluster

**Found by** the black-box test: `--seed 723759368 --duration 1s --round 8s --retention 4s --http --secure --ranges 30 --rate 1000`.

**How it showed.** With one node of five losing a quarter of its packets, transactions and scans of busy keys timed out for 30 s, or a rewind queued for as long. No answer was wrong.
One cluster alone served in 10 s, so it looked like [starvation](../starved-black-box.md). But with three at once on eight shared cores, only the HTTP forms failed.

| Form, three at once | Time to serve |
|---|---|
| `--secure` | 3.4, 5.5 and 6.1 s |
| `--http` | 7.4 s, and two failures on the queue of rewinds |
| `--http --secure` | three failures, on transactions and scans |
| The same with the first two fixes | 17, 19 and 20 s; at a quieter time 7.2, 8.5 and 9.5 s |

Other work shared those cores, so the times are rough. Commit 870a15c0, from before the speed work, failed in the same way in its one run, at a load of about 100. Three causes were fixed.

## A slow node held writers off

A current read across ranges holds their writers for two round trips of the node that chooses its timestamp. Giving up its leaderships did not stop a slow node from choosing,
and an HTTP caller takes the nodes in turn. The slow node now passes that request to the leader of the first range.

In the simulator, beside reads at a node that is 150 ms late, write p99 was 160 to 168 ms in eight seeds. It is now under 75 in all (`TestReadsAtASlowNodeDoNotSlowWrites`).

| Other option | Why not |
|---|---|
| Refuse the request, so that the caller goes elsewhere | Not built. A caller may know no other node, and all can be slow at once. |
| Fail `/readyz` | Not built. It helps only behind a load balancer. |
| Keep the first node to answer as a router's favourite, and not the last | Tried, in the belief that sound nodes came to favour the slow one. It served in 4.3 s against 5.0, with no more calls succeeding, and both failed when starved. Dropped. |

## Each rewind in a queue waited a second

A write that a rewind sends back after a second of trying gets a [respite](rewinds-starve-a-write.md). Where writes are slow, every commit causes one, and the next rewind waited for it however long it had queued.
Now the older goes first: a respite keeps off only the rewinds that were asked for after its write began. Neither can starve, since each waits for a fixed set of elders. The price is that a slow write may wait for the whole queue that it found.

In the simulator, 16 rewinds of one key beside slow writes took 5.4 to 18.1 s in eight seeds, with a median of 13. They now take 3.1 to 6.4 (`TestQueueOfRewindsWaitsForNoYoungerWrite`).

## Among busy neighbours, a lossy node was never slow

With four clusters on those cores, three never reached the verdict, and the fourth took it back while the loss went on. A second's stalls counted for at most 300 ms, which gave the lossy node a mean of about 225.
Its limit is 80 ms plus four times its neighbours' figure, so 37 ms of stalls from their own lack of CPU hid it.

The cap is now the third worst of the ten seconds, if that is higher. Two outages still count as before. The lossy node's figure is 400 to 590, which stands out until the neighbours have about 110 (`TestLossyNodeStandsOutAmongBusyOnes`).

## What is left

- A cluster and its traffic want about three cores. With five clusters and other tests on eight, sound nodes stalled for 150 ms a second and all five runs failed, even the one that had its verdict in time.
  With about one core, the trials of loss and of a wrong MTU both failed over HTTP. So the package now runs one cluster for every four cores, and at most three.
- A caller that hangs up cancels nothing at the range's leader, where its try may wait and run for 3 s. The test's HTTP caller mostly gives up within 500 ms, so a starved cluster probably works for callers that have gone.
  The TypeScript and Python clients send their deadline as `Ebb-Timeout-Ms`. With that header, one starved run committed about four times as many transactions, though its slow node was also noticed sooner, and it still missed the limit.
  The test's caller was left as it is, since other callers do hang up. Passing a cancellation on to the leader was not built.
- A slow node still coordinates the rewinds that it is asked for, and their fences wait for its links.
