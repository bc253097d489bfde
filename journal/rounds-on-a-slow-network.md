# Rounds on a slow network

**Problem.** In [the rehearsal on 42 nodes](rehearsal-on-thirty-machines.md), a put took 38 ms where a bare replicated server took 14. A round trip there is 6 to 7 ms, and a packet is dear.
A put crosses the network twice for its client, four times for its first [relayed round](relays.md), and about three times more until it is both replicated and covered. The bare server's crosses it four times.

`BenchmarkBusyPut` in the simulator stages that, with hops of 3 ms on average. It counts no processor time, so a crowded timekeeper costs nothing there, and its messages have to be weighed beside the wait.
Each figure is one seed. A timekeeper's messages are those in and out, and include its ordinary work.

## Options

At 300 nodes, with 4,167 requests a second each:

| Design | A put's p50; p99, ms | A timekeeper's messages a second | Messages of rounds that a node sends, on average |
|---|---|---|---|
| Relays, as in the rehearsal | 30.0; 37.1 | 63,000 | 1,740 |
| Every node goes direct (`da5b345f`, with its choice forced) | 29.9; 38.4 | 97,000 | 1,980 |
| The same at half the pace | 32.0; 58.0 | 52,000 | 1,270 |
| Relays that leave a third of a round between rounds | 31.5; 39.1 | 29,000 | 1,040 |
| **Relays at half the pace, that leave about a quarter** (`0e875458`) | 30.9; 38.3 | 37,000 | 1,190 |

The fourth row also had fewer neighbours, which accounts for about 2,000 of its timekeeper's saving.

**Going direct** chose itself by the measured trip to the relay. At 2,000 requests a second a node it took a put from 29 to 21 ms, on 42 nodes and on 100, so it looked like the answer. But the wait for a node's turn grows with the cluster,
and at 300 it eats the whole gain. Its rule would still have chosen it there. The relays also kept their own pace, since they were being sampled, so the timekeepers got both loads. What remains is a gain for 33 to about 150 nodes
whose own zone is milliseconds wide. No user's is, so it was taken out.

**Covering by the timekeepers' clocks** (`035b2861`) let a round that was already on its way cover a later stamp. It gained under 1 ms in 29. A relay already offers its own clock and not its askers', so the cover takes about three hops,
and replication takes two and a sync. It also needed one more rule for sealed epochs, and was taken out.

**Stamping first, and checking by a round during replication,** would save four hops. It was not built. A stamp that proved too low would be in the log already, so every write would need a second entry to confirm it.

## Decision

The hops stay, and the timekeepers get half the offers or fewer, for 1 ms. On 42 nodes the rounds had been more than half of all packets between nodes, at 4,500 a second from each, and are now 1,900.
A relay's spacing follows the age of its rounds in flight, so timekeepers that fall behind are asked less often. On a quick network the longer pause adds 0.3 ms to a round at 300 nodes, and 0.6 ms at 1,000.

**The test for that found an older fault.** It counted 7,500 offers a second where 3,800 were due. A stand-in that had once found its relay late made its own rounds, and learnt that a round takes one trip.
By that measure a relay, which needs two, was always late, so it never went back. It takes hops of over 2.5 ms. My first cure gave only the probe more time. The node then went back, found the very next round late, and left again.
Now a node counts a round of its own three times over.
