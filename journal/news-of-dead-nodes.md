# Telling clients that a node is down

This supersedes the searches in [cut links](cut-links.md) and [losing a zone](losing-a-zone.md), and the passing on of calls in [new clients](new-clients.md) and [warming clients](warming-clients.md).

**Problem.** Each client found out each death for itself. It waited for the silence, asked four or five other nodes whether they could reach the dead one, and went on asking every 3 s. Until that had failed for 0.8 s, each stale route cost a probe. That work grows as clients times dead nodes, and falls on the survivors during their elections.

## Who tells

| Option | Verdict |
|---|---|
| The meta leader, through the nodes' reports | One view, but seconds after a failover has ended, and never while the meta range is down. |
| Nodes push to their clients | A message for each connection, just when the network is fullest, and a new kind of frame. |
| Push the ranges' new leaders too | A zone's loss changes 27,000 routes, for each of 1,000 clients. A client can guess the heir, and one refusal corrects it. |
| **Every answer names the node's silent neighbours** | Chosen. Leases already know, 600 ms after the death. It costs no message, and no bytes while all is well. |

A node that hears no neighbour names only itself, or a zone that was cut off would slander the other two.

**The news only orders tries.** A node in it is asked last, and a call for its range goes to the voter whose turn it was to stand. One cut link puts a sound node in the news for as long as it lasts, so that node's own answers, or a follower's word that it leads, outweigh the news for 5 s.

**The refusal is the search.** A follower that names a leader without having waited for an election still hears it, and so is a relay. The router checks that one path. It searches widely only if no replica answers, as behind a forwarded port, or for a request to one named node.

## Messages

`TestEveryRangeServesSoonAfterAZoneIsLost` with 60 nodes, 6,000 ranges and 64 clients. These are the three seconds after the fault, which have 18,000 calls. One seed, before and after. The nodes' own greetings are counted too.

| The zone | Greetings | Probes | Lookups | The longest call, ms |
|---|---|---|---|---|
| Loses power | 5,013; 499 | 2,986; 1,800 | 708; 487 | 560; 592 |
| Is cut off | 6,388; 941 | 3,171; 1,282 | 877; 547 | 686; 597 |
| Is cut off, but not from the clients | 1,445; 870 | 10,933; 2,119 | 361; 354 | 750; 595 |

`TestSwampedNodesRecoverFromALostZone`, on a crowded machine, failed 54 calls in one run. Three runs just before had failed 10,000 to 36,000. All 54 came after the zone was back.

**What stays.** Probes are the wait for an election, and a follower already holds one until it has the answer. A ping is how a client notices a silence at 400 ms, which is before the news. Neither was deleted.

## Passing calls on is deleted

It hid a new client's handshakes, at the price of 260 lines and of a second node's work on each such call. The `crowd` scenario starts 1,000 clients against 30 nodes and 80,000 ranges, all on 32 cores, and kills a zone under a second crowd. The builds ran in turn, three times each, and no call failed. The deletion and the news were measured together, but the first rows have no fault and the last come after the dialling.

| | With passing on (`2b030bed`) | Without, and with news |
|---|---|---|
| The slowest call as they start, s | 1.9, 2.3, 4.6 | **3.8, 4.6, 4.9** |
| The p99 after ten seconds, ms | 92, 98, 145 | 15, 25, 30 |
| The slowest call as a zone dies, s | 2.2, 2.3, 2.5 | 1.2, 1.4, 1.6 |
| The p99 is normal after that, s | 2.5, 2.5, 3.5 | 1.75, 2, 2 |

So a crowd's first seconds are worse: its 30,000 handshakes now take about four seconds of a machine that it shares with the nodes, where they were spread over fifteen. A distant client's first call to each node also takes four round trips and not one. I chose that for less mechanism, since [a gateway](gateway.md) removes the handshakes.
