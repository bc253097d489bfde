# Timekeepers

**Problem.** A write that begins after another was acknowledged must get a later timestamp. [Announcing each write to every node](order-of-writes.md) did that at three prices.

- It gave wrong answers. Beside two silent nodes it presumed that their clocks had run on. A paused or slow pair broke that, and two expected-failure tests showed it.
- It did not scale. A lone simulated put took 15 ms on 300 nodes and 50 ms on 1,000.
- Two dead nodes cost every write a margin of up to 100 ms, until an operator declared them lost.

That entry proves that no protocol keeps the order while both sides of a partition write. It chose the writes. This reverses the choice: a rewind that keeps a payment and takes back its invoice is worse than a refused write.

## Options

| Option | Verdict |
|---|---|
| Wait out a bound on the clocks' difference | Not built. It sends nothing, but two machines that are paused with their clocks still reverse stamps. |
| One node issues timestamps | Not built. Under a lease it trusts a clock, and without one its death stops all writes for an election. |
| The meta range's voters keep the time | [Built earlier](order-of-writes.md#timekeepers-which-close-it-and-were-not-kept). Writes stop with the meta range, a dead voter stays for five minutes, and two quorums of five may share only one node, which may have an old disk. |
| Six timekeepers of their own, any four of which suffice | Built, in `bd12f037` and `89100bcd`. Two may die with no stall, two quorums share two, and [epochs](epochs.md) replace a dead one in seconds. |

## Results

`BenchmarkLonePut` in the simulator gives the median of one client's puts, where a round trip takes 0.5 ms and a sync 1.25 ms. It counts no processor time. Each figure is one seed.

| Nodes | `32b9b05b` | `89100bcd` | Target |
|---|---|---|---|
| 3 | 3.7 ms | 3.7 ms | |
| 5 | 4.3 | 3.8 | |
| 12 | 6.5 | 3.9 | |
| 30 | 4.7 | 3.6 | |
| 300 | 15.0 | 3.7 | 6 |
| 1,000 | 50.0 | 3.7 | 9 |

`BenchmarkOrder` in `test/wide` ran 60 processes with 600 ranges on an otherwise idle machine of 32 cores, at 10,000 requests a second, a fifth of them puts, on skewed keys. It checks for errors, but not the values read. Each cell has three runs.

| Measure | Order left out | Timekeepers | Target |
|---|---|---|---|
| A put's p50, ms | 2.44, 2.20, 2.10 | 2.97, 2.68, 2.96 | 1.5 times; it is 1.2 to 1.4 |
| Its p99, ms | 11.3, 8.7, 8.2 | 11.2, 11.1, 19.2 | |
| Cores, all nodes | 10.5, 9.9, 9.8 | 12.1, 11.6, 12.1 | |

Three more runs, of `ece6f531`, killed a relay and then two timekeepers. They count only ranges that kept their leader.

| Measure | Runs | Target |
|---|---|---|
| The longest put while nothing dies, ms | 26, 22, 15 | |
| While a relay dies | 23, 19, 20 | 50 |
| While two timekeepers die and are replaced | 27, 17, 36 | 50 |
| The p50 some seconds later, over that with none dead | 0.94, 1.00, 0.87 | 1.1 |

The first three runs had killed the same nodes after only 9 s of traffic, when the balancer was probably still at work. Their longest puts were 53, 45 and 55 ms as the relay died, which misses the target, but also 50, 37 and 53 ms while nothing died. The later runs waited 25 s.

Nine processes with two dead for ten minutes were run on a crowded machine. Alone, the p50 went from 1.8 to 3.0 ms, but the machine's load had changed too. So a second try ran beside a cluster in which nothing died: 2.4 became 4.0 ms with the dead nodes, and 4.3 ms without.
In the simulator, a lone put on nine nodes takes 3.3 ms beside two long dead ones, and 3.5 ms beside none.

## Choices within the design

**A timekeeper's state is its node's clock.** The node already keeps a ceiling above that on disk, so a round needs no sync. An answer also brings the present time to a leader that was paused, as the echo did, which the expiry of requests relies on.

**`now` needed one more number.** Timekeepers' clocks tick, so their answers are nearly always above the offer, and `now` would always need a second round to cover what it heard. So each also returns the highest offer that it has taken. If none is above the round's own, one round is enough.
While other nodes write it usually takes two. Running the second beside the read would hide it, but clients would have to take part, so that was not built.

**Rounds are packets, and not requests.** A packet costs no task or timer, and is answered on the thread that read it, without a turn of the store's loop. A request would also be retried through another node, and could then reach a later life of the timekeeper, which the model forbids.

**A transaction across ranges makes its first round before its prepares.** Running the two together would save a round trip. But a side without timekeepers would then log locks, and hold them against readers until the round timed out. On three nodes, each prepare's answer would also have to say whether its quorum still believed in the same epoch.
With the wait at the anchor, one rule serves every write. On three nodes the wait is an echo, which such transactions did not need before. That costs one more round trip, which a crowded machine could not resolve: at 500 requests a second a transfer's p50 was 7.3, 4.8 and 5.1 ms at `dfb5639a`, and 7.2, 6.4 and 4.6 ms at `f7f0d059`. It has not been measured on an idle one.

**A group's home waits for its cover, and not its coordinator.** The home can start the round as it stamps, so it overlaps replication. The coordinator could start only when the answer came. The price is that the group's locks last until the cover if that is slower than replication, and until they are overdue if the timekeepers vanish just then.

**A rewind is covered before it is recorded as done.** Otherwise showing an old job would need a round, and fail on a side without timekeepers.

**Writes are refused at once after 2 s without a round.** Queued writes would use up the node's and the clients' room for requests, which reads need. The node keeps asking. At 200 ms between tries, the first write after a partition healed took 327 ms, so it is 100 ms.

## Tests that had to change

The simulator's check of the order used to excuse what clocks had lost in pauses and partitions. It now excuses nothing, and covers freezes and `now`. The black-box test compared only one client's writes, and now compares all.

Scenarios that wrote on both sides of a partition could have been made to expect a refusal and no more, but would then compare no timestamps. So they cut off everything except the messages of rounds. Both sides still write, and only a round can tell the slow side the time.

Random seeds are weak here. Nodes talk so much that a missing round seldom reverses a stamp, and 8,000 seeds missed [a real one](bugs/transaction-skips-its-round.md). The tests that find such faults lose every round, and fail if anything is logged or acknowledged.
Two of the 20 planted faults survived at first. One test's read as of now never reached the node's choice of a timestamp. In the other, news of the new epoch overtook the answer that a sealed timekeeper should not have given.

Two older planted faults, in reads across ranges, also went unseen once rounds were in, though their scenario still passed. It needs two stamps to be reversed, and the second write's round now heard of the first. It now keeps a quorum of timekeepers from hearing.

| Run | Result |
|---|---|
| 8,000 fresh seeds of `89100bcd` | None failed. |
| 10,000 of `e1cc2bd7` | One failed, because the checker took a write after a freeze's release for one before it. |
| 500 seeds on 36 nodes, of `ece6f531` | Four failed because the simulator did not know the id of a node without replicas. |
| 400 seeds on 36 nodes, 150 on 30 and 600 on 7, of `f48bcfa3` | None failed. |
| The black-box test, two minutes each on 5, 7, 30 and 36 nodes, and five on 3 | No violation. |

## The finer rules, at `8fa4fda2`

A transaction across ranges makes its first round at its anchor. A busy node takes the locks meanwhile, and gives them up if the round is 250 ms late. A rewind or a freeze makes its round before it stops any writer. After 2 s without a round, a node refuses writes at once, until a round succeeds.
A write that was logged just before it lost touch ends with "outcome unknown".

**Restarts.** A timekeeper writes nothing for a round. Every node keeps a **ceiling** on its disk, about two seconds ahead of the time, and starts its clock there after a restart. A timekeeper takes only offers under its ceiling, and only those meant for its present life.
If the number of timekeepers is odd, two majorities may share only one of them, and that one could have an old disk. So such a quorum needs one more member if any of its members has restarted.

**Up to three nodes.** Any two ranges' quorums then share a node. So a write waits for an echo in place of the first round, and its own replication stands for the second. It makes rounds as well if a packet shows a later epoch or a wrong wall clock.
