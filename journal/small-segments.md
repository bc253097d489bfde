# When full-sized packets vanish: small segments

This adds to [a node that carries only small messages](wrong-mtu.md), which had ruled the idea out without trying it.

**Problem.** When one node's packets of over 1,400 bytes vanished, puts went on after 0.6 s, but transactions across ranges waited for about five. The node's requests to its neighbours kept stalling until it had tested its links and stood aside. The target was 1.5 s.

**Method.** Six nodes and 60 ranges shared a network namespace with an MTU of 1,500, under 1,000 transactions a second of three keys each. Then nftables dropped the large packets between one node and the others.
The figure is the slowest transaction of a run. The machine had a load of 45 to 155 on 32 cores, and no transaction failed.

| Design | Runs | Slowest transaction | The node stood aside after |
|---|---|---|---|
| As it was | 13 | 2.0 to 7.8 s, median 4.7 | 4.4 to 6.3 s |
| Test every link as soon as a request is lost (`11edcc78`) | 12 | 3.3 to 6.8 s, median 4.2 | 3.1 to 4.3 s |
| **Redial with segments of 1,200 bytes** | 10 | 1.5 to 2.7 s, median 2.0 | It never had to. |

I expected the second to save two seconds. It brought the verdict one second sooner and hardly helped the clients, since the verdict takes four failures in a row, each with a stall and a new connection. Fewer failures would let overload push a sound node out.

The third needs no verdict, because a wrong guess costs only more packets. A connection that is dialled within a second of one falling silent asks for small segments, which binds both ends. It also mends what standing aside could not:
a client's path, and a whole network with a wrong MTU. There a transaction of 20 KiB commits in 2.8 s, where it used to fail (`TestTransactionsCommitWhenFullSizedPacketsVanish`).

**The target is missed**, by about half a second. The likely cause is that each of a node's connections has to stall once, and they do so one after another. Replacing all of an address's connections at the first stall was not tried.

## Costs and limits

- A connection keeps its small segments until it is next replaced, also if the silence was only a pause. That is a fifth more packets at an MTU of 1,500, and seven times as many with jumbo frames. Its cost in CPU was not measured.
- Status no longer names such a link, since it works.
- Below an MTU of about 1,280, or behind a proxy that stalls, the node still stands aside as before.
- A test on loopback needs `gso_max_segs 1`. Otherwise the filter sees small segments joined into one large packet, and drops them too.
