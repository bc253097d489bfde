# Confirming reads by the timekeepers' round

**Superseded.** The rule was deleted after release 0.6.0, since it [missed brief reverts](bugs/briefly-reverted-leader-read-by-round.md).

## The problem

A leader [confirms each read by echo](confirming-reads.md), and among more than three nodes it waits for every voter. On 300 simulated nodes that is 1.5 of the 2.5 messages between nodes for a call.
A busy node already makes a round with the timekeepers at nearly every beat, for its writes.

A prototype let that round confirm reads too. A successor's clock is past the old lease's bound, and a round tells the old leader of every write that has been acknowledged. So a leader whose clock is still below its bound has missed none.
The echoes fell to 0.02 a call, the rounds rose from 0.46 to 0.60, and the median node's messages fell by 43%. It passed 400 seeds of the simulator. **The model finds three ways in which that rule gives a stale read.** None has been reproduced on the prototype itself.

| The prototype overlooks | Story |
|---|---|
| A read can show a write that is not acknowledged. | The successor locks a key for another range's transaction, which takes no round of its own. The lock is resolved and read there before its timestamp is covered. The old leader then hears a round with no news. |
| The successor commits what the old leader has in flight. | The old leader logs a write and is paused. The successor applies it and serves a read. The old leader wakes, and answers from what it has applied. |
| A revert within one lease | The leader is saved, makes a write or hands over, and is reverted. Its bound is still ahead of every clock. A follower's echo would have shown the lost turns. |

## The rule

**Every leader** logs no write, lock or fence until a round has covered the first stamp of its leadership. That holds on a quiet node too. It still serves reads and logs resolves, so reads go on without the timekeepers.
The meta range and a cluster of up to three nodes are exempt.

**A round confirms a read** if all of these hold. Otherwise the read waits for an echo, by today's rule.

| | Condition | Without it |
|---|---|---|
| 1 | The round left after the read arrived, and has really ended, in an epoch that is not small. "Out of reach" does not count. | The successor wrote after the keepers answered, or needed no round. |
| 2 | After taking the round's clock, the node's `Clock.Now()` is below the bound of `Lease()`, which is asked again now. | A paused leader's lease has not run out by its own clock. One that has handed over has no bound. |
| 3 | When the read was served, no command in flight changed its keys. | The second story above |
| 4 | The range has been confirmed by echo since the last **gap**. | The third |
| 5 | It is a get or a page of users' keys, and the cluster's version says that every node waits for cover. | A node of 0.5.0 may be the successor. Other answers, such as "the lock is gone", can be changed by commands that need no cover. |

A **gap** is when the node's clock, as a round ends, is more than G past the offer of the last round that it heard. G is 20 ms and twice the usual time of a round, and at most 200 ms.
That one test sees a node that was paused, a clock that a hypervisor has corrected, keepers that were silent, and the time that a revert has lost. Heartbeats end the doubt within about 100 ms, if no ping does.
A later round does not end it. A round's id must have the clock mixed in, as a life's has, since a reverted machine draws the same random numbers again.

So a node **falls back to echoes** in just these cases:

- For all ranges, while it is off the beat, since its rounds then have gaps. At 200 calls a second, rounds for reads raised the packets by half.
- For all ranges, while a round is late by the asker's own patience, or the epoch is small. A read takes whichever confirmation comes first.
- For one range, after a gap, until its next echo. Also when the clock has reached its bound, and always for the meta range.
- For one read, if a write to its keys is in flight. A hot key's leader thus goes on pinging that range's followers.

An erasure that goes ahead without some node makes a round before it returns. A node that is given up while it is paused, together with four timekeepers, would otherwise see nothing amiss. That is argued, and neither modelled nor tested.

## How it compares with echoes

Under [the assumptions](../docs/promises.md#what-they-assume), conditions 1 to 3 are enough, however the clocks stand still. The model checks that with condition 4 switched off.
Those assumptions exclude a revert with memory, which Ebb only tries to notice. There the two differ:

| Revert | Echo | Round |
|---|---|---|
| Of the leader, once the keepers' clocks are more than G past its snapshot | Noticed | Noticed, by the echo that follows the gap |
| Of the leader, within G by the keepers' clocks, as when they are paused with it | Noticed, unless its turns catch up first | **Stale** until a follower's next packet arrives |
| Of a follower that loses under 0.7 s, while the leader is cut off from both followers | Stale if the follower forgets its vote | Stale if it forgets its last promise |

The manual names the last two rows.

## Options

| Option | Verdict |
|---|---|
| The successor serves nothing until it is covered | It needs no condition 3. But a range that fails over while the timekeepers are out of reach would serve no reads, and today it does. |
| Let a read wait for the writes in flight | Right only if it is then evaluated again. It costs a hot key's readers a batch, where an echo costs a round trip. |
| Keepers remember each node's turn | It closes the second row. But every offer would carry a list through the relays, prepares would report their turns, and a handover would wait for a round. |
| Confirm only within 200 ms of the last echo, in place of gaps | It needs no new state, and misses a revert of under 200 ms. |
| Take the bound of every voter, and not of a quorum | It closes the third row. But every range would go back to echoes when a zone dies, just when the network has least room. |

## The model

`Rounds` in `test/models/reads` has an old leader with one write and one read, a follower, a successor and the keepers. The three clocks tick independently. It has handovers, a change of keepers, a cluster that shrinks to three, and reverts.
Each of twelve mistakes gives a stale read, and so do the last two rows above. Another test shows that some reads are confirmed by a round.

| World | States |
|---|---|
| Pauses; a change of keepers; a revert within one lease (the default tests) | 152,668; 817,552; 1,089,531 |
| Longer runs with pauses and a change of keepers | 27 million |
| A revert beside a lease that lapses; beside a change of keepers | 29 million; 19 million |

A quorum of the keepers is one clock in it, a heartbeat with its echo is one step, and one round is out at a time. It has no relays, splits or changes of members.

## As built

`kv/order/rounds.go` has the rule, and `BeforeWrite` the successor's wait. Three things differ from the design.

- Condition 3 counts only commands that have been proposed. One that is still gathering for its batch has reached no successor. A read that fails the condition pings one follower, since the round stands for the other.
- Being out of reach, and a round of a small epoch, are simply gaps. So one number says how far rounds have ended, for both kinds of confirmation.
- A read that has waited for a lock may use a round that left after it arrived. Conditions 2 to 4 are judged as it is served.

Each of the model's mistakes is a planted fault. Eight are caught by scenarios in `sim/reads_by_round_test.go`, and four by unit tests, since the simulator cannot revert a machine within one lease or slow a clock enough.
The storms have a new fault, which pauses a busy leader together with timekeepers. The check of the bound has a twin: a lease ends anyway once physical time passes its bound, which the loop sees at its next turn.

### Messages

`BenchmarkMessages` in the simulator: 4,167 calls a second a node, Zipfian keys, 78% gets, 20% puts and 2% transfers, with clients read on the beat. One seed each. A hop takes half to twice the time given.

| Nodes; hop | Build | Between nodes, for a call | Echoes | Rounds | A get's p50, ms |
|---|---|---|---|---|---|
| 12; 0.1 ms | Echoes | 3.65 | 1.54 | 1.49 | 1.26 |
| | By round, which a read hurries | 3.14 | 0.01 | 2.51 | 1.22 |
| | And cover waits for the next beat's round | **2.65** | 0.02 | 2.03 | 1.23 |
| 300; 0.2 ms | Echoes | 2.46 | 1.43 | 0.47 | 1.81 |
| | By round, with cover at the next beat | 1.14 | 0.02 | 0.55 | 3.37 |
| | And relays in step with the beat | **1.12** | 0.03 | 0.52 | 2.75 |
| 300; 10 ms | Echoes; by round | 1.35; 0.54 | 0.89; 0.08 | 0.09 | 51; 63 |
| 36; 0.2 ms | By round; with relays in step | 1.99; 1.77 | 0.03; 0.04 | 1.36; 1.13 | 2.49; 2.58 |

Keys in flight cost 0.01 to 0.03 echoes a call, far less than I had feared. **Through a relay a get is slower,** by two hops and the relay's wait for its group. That wait was half a pause on average, because the pause of 1.44 ms drifted against the beat. It now ends 0.5 ms after one.

### CPU on twelve nodes

`go run -C bench . -systems ebb -runs 1 -scale 0.1 -step 2s 12x2/billing/steady`, three times in turn, with a switch in one binary ("Trial: rounds with four timekeepers, or through relays, on twelve nodes"). The host was busy in the first and third turns.

| Build | CPU, µs an operation | A get's p50, ms | A put's p50 |
|---|---|---|---|
| `8a50ef5f` | 251, 217, 232 | 2.50, 1.90, 2.51 | 7.0, 5.7, 7.2 |
| Echoes, with the other changes since | 193, 197, 230 | 1.74, 1.76, 2.96 | 5.2, 5.3, 8.1 |
| **By round** | **181, 156, 207** | 1.70, 1.59, 2.14 | 4.9, 4.6, 6.3 |
| Offers to only four timekeepers | 205, 161, 206 | 2.56, 1.71, 3.07 | 7.0, 4.9, 8.0 |
| Through relays | 207, 199, 210 | 2.24, 1.85, 2.59 | 6.4, 5.4, 7.2 |

Alone that is about 0.90, and 0.78 of the release, where the target was 0.6. A later series of `055e4f08`, on a quieter host, had 0.86: 181, 185 and 175 against 234, 206 and 211. A get's p50 was 1.66, 1.86 and 1.74 ms, against 1.99, 1.73 and 1.85. Twelve nodes still send 2 messages a call for their rounds, and neither way of sending fewer saved any CPU.

## Wrong guesses

- I took "it stamps nothing until a round has covered its clock" for true. It holds only at a transaction's anchor.
- I let any round that had been asked for spare the other voters their ping. Beside a slow follower, a range then counted on the ping that another range had sent it, and waited for a heartbeat. `TestReadsAtASlowNodeDoNotSlowWrites` showed it.
- A new leader's round, asked for before the first epoch had opened, looked late, and turned its node from a sound relay.
- I expected the test for gaps to hold at once. The model replayed a result from the forgotten life, whose round had the same id, and so walked the reverted leader across its gap.

## The finer rules, at `8fa4fda2`

A paused machine's clocks may stand still, so a lease alone does not show who leads now. Every packet carries an **echo** of the last one heard, and the state of the
sender's promise. An answer that does not go through the log, such as that to a get, waits until a quorum has echoed a packet sent after the request arrived. One ping to a
follower serves all the answers that wait. In a cluster of over three nodes they also wait for the other voters, or for a round of the timekeepers, since either can show a revert.

On a busy node that round alone confirms a current get or list. A new leader's clock is past the old lease's bound, and it writes nothing until a round has covered that clock. So a leader whose clock is below its bound after a round has missed no write. It still needs an echo for a key with a write in flight, and once for each range after a gap of over 20 ms between rounds.
