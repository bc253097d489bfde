# Losing a zone

**Problem.** On 312 nodes, one death cost about a second. Killing a zone made the p99 climb for 11 s, to 6.9 s, and some calls timed out.

The elections were not the trouble. In the simulator, where work takes no time, every range served again in 0.6 s. But counting messages showed work that grows with the clients times the dead ranges or nodes, and falls on the survivors just as they hold their elections.
We take that to be the cause of the climb. It has not been shown on 312 nodes, where the clients' machines were also starved.

The counts are from `TestEveryRangeServesSoonAfterAZoneIsLost` with 60 nodes, 6,000 ranges, 64 clients and 6,000 calls a second.

| What | Before | Change | After |
|---|---|---|---|
| Each client polled two followers of each dead range every 25 ms | 33,000 probes in 2 s | A follower whose leader has missed a heartbeat keeps a probe for up to 400 ms | 12,000. Keeping it after the promise has lapsed too, and the new directory of routes, made that 7,400 in 3 s. |
| Probes still polled until that heartbeat was missed, and each stale route cost a probe for minutes afterwards | 7,400 in 3 s | A probe sits out those 130 ms. After 0.8 s a call goes straight to the voter whose turn it was to stand. | 3,500, and none later |
| Each client asked three or four others about each dead node, with pauses that doubled | 15,500 greetings in 3 s | The pauses grow fourfold, and calls no longer go to the dead node | 8,300 |
| Each client fetched the list of nodes five times a second while any was dead | 1,000 lookups in 3 s | A run of them slows to one in 2 s | 580 |
| A zone that was cut off campaigned in all its ranges every 150 ms | 487,000 packets in 8 s, against 151,000 with the zone dead | A replica that hears no quorum does not stand | 194,000 |
| A leader that was cut off, but not from its clients, kept writes until their round had failed | The longest call took 2.1 s | They are sent away as it stands down | 0.58 s |

A write that was committed just before the cut still waits up to 2 s for its cover, before its client tries elsewhere.

We did not make one probe serve all of a dead node's ranges. It would need a new request and a list of ranges by leader in every client, and the probes are now a fifth of the calls for one second.

**A slow leader that handed over for nothing.** One seed of an older test began to fail, as one in a hundred had before. A node with a slow disk had been elected beside a dead one, and at once handed over, which took several more of its syncs. Every write needed that disk either way. Such a leader now stays.

On [300 nodes](three-hundred-nodes.md) at half of the goal's load, cutting a zone off raised the p99 to 0.8 s for four seconds, and failed no call.
