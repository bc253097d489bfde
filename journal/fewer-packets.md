# Fewer packets between nodes

**Problem.** At the customer's 4,167 requests a second a node, twelve nodes spent about 195 µs an operation where three spent about 115. The work is the same, so the rest is packets and the wake-ups that they cause.
In one batch of 3.9 ms a node answers 16 requests. By my count it also sends about 15 pings and echoes, 8 appends and acknowledgements, and over 30 offers and answers for [rounds](timekeepers.md).
The plan was a flat frame for replication and fewer neighbours. That count says that replication is the smallest of the three, and [a neighbour already gets one packet a batch](raft-in-place.md#flat-frames).

## Trials

`aa400318` has each behind a switch. Each ran three times as `12x2/billing/steady`, with 600 ranges and 100,000 keys, on an idle machine of 32 cores. The host's speed drifted by a tenth between runs.
So the third column divides the servers' CPU by the generator's in the same run, and compares the medians. Latencies are medians too.

| Trial | CPU, µs an operation | Against the first row | A put's p50; p99, ms | A transfer's p50 |
|---|---|---|---|---|
| None | 218, 174, 196 | | 4.6; 8.0 | 9.2 |
| **One round before each batch** | 170, 153, 155 | 0.89 | 4.9; 10.1 | 9.4 |
| Offers to the four quickest timekeepers only | 187, 164, 185 | 0.92 | 5.2; 8.4 | 9.7 |
| Both | 160, 170, 173 | 0.89 | 5.1; 10.2 | 9.3 |
| One round, through relays | 175, 190, 168 | 0.93 | 5.2; 10.2 | 9.6 |
| All of a leader's ranges have the same two followers | 185, 174, 176 | 0.93 | 4.8; 8.0 | 9.4 |
| They have one in common, which gets all the pings | 193, 185, 206 | 0.99 | 4.9; 9.7 | 9.4 |
| That, with one round and four timekeepers | 152, 141, 163 | 0.85 | 5.0; 10.2 | 9.5 |
| The heap merged into huge pages | 196, 194, 197 | 1.00 | 4.9; 8.8, and 34 once | 9.5 |
| A transaction's commit does not wait for the batch | 190, 199, 195 | 1.00 | 4.8; 8.2 | 7.0 |

## One round before each batch

Writes are proposed at every third beat, but each beat that brought one made a round, stamped it, and made another to cover it. That was about four rounds a batch, where two do the same.
A round is now left to the next beat if, by its usual time and spread, it would still end before the batch. So on a slow network nothing is put off. Nor is it for a write that will not wait for the batch, or for a transaction across ranges, whose prepares must reach other nodes first.

The trial cost the puts' p99 2 ms, because a round that took over 0.5 ms now made the whole batch miss its turn, and not a third of it. In `f0e1ab65` a batch whose round was put off waits up to 1.2 ms for it. Three later runs, with 200 ranges, had a p99 of 8.1 to 9.1 ms. Their CPU was 2.3 to 2.4 times the generator's, where the trial had 2.1 to 2.2 and the first row 2.5. So the longer wait may have given back about half of the gain, as late entries need syncs of their own. It was not timed alone.

A bare quorum added nothing on top of that. It would also have made every write wait for the slowest of four, and cost a retry whenever one of them died.

## Fewer neighbours

The model cluster has 300 nodes and 80,000 ranges, and loses three nodes (`BenchmarkUpheaval`). Packets are from the simulator, with 300 nodes under the customer's load. Each figure is one run.

| A leader's followers are | Neighbours | Packets a second, without rounds | Settled after the loss, s | Neighbours once 60 nodes have joined |
|---|---|---|---|---|
| **Two of six** | 10 | 3,430 | 53 | 14.6 |
| Two of four | 6 | 3,220 | 50 | 11.7 |
| One fixed, and one of three | 8 | | 88 | 13.7 |
| Two fixed | 4 | 2,330 | 117 | 9.5 |

Only the last saves much, and that is 7% of the CPU for twice the time with two copies. It also gives all of a dead node's reads to two others. Growth wears any of these layouts away, so the planner would have to defend it as well. The layout stays.
I had expected the common follower to have most of the gain and little of the cost. It had neither, and I did not find out why. The benchmark's keys are uneven, so leaders may have moved.

## Early commits

A transfer waits for two batches, one for its prepare and one for its commit. Proposing the commit at once saves 2.2 ms of 9.2, and gives three nodes a sync of their own for it. That was lost in the noise on twelve nodes, and cost [6% on three](second-core.md).
It grows with the rate of transfers, until no sync is shared. Nobody notices the 2 ms, so commits still wait unless their keys are hot.
