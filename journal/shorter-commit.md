# A round trip less for a transaction across ranges

## The problem

With zones 2 ms apart, the billing mix has a p99 of 22 ms even with free CPU, and 23.5 ms with a zone dead. The target is 20. Transfers are 2% of the mix, so its p99 is about their median.
Each further range also costs a transaction about 92 µs of CPU, where the roofline is 10.

A transfer by adds makes these steps in series. One by `Update` reads first, which is one more round trip.

| Step | Round trips | Syncs | Waits for a batch | Log entries |
|---|---|---|---|---|
| The client's call and its answer | 1 | | | |
| The first round of the timekeepers | 1, and a hop each way to a relay | | | |
| The prepare and its answer | 1 | | | |
| The lock replicates | 1 | 1 | 1 | 1 |
| The home's writes and decision replicate, beside the second round | 1 | 1 | 1 | 1 |
| After the answer: the resolve. The decision's removal rides on another entry. | | | | 1 |
| **Today** | **5** | 2 | 2 | 3, and 2 for each further range |
| **The rule below** | **4** | 2 | 0 | 2 or 3, and 1 or 2 |

## Options

These are medians of a transfer, and then the mix's p99, in ms. The simulator ran `8a50ef5f` with [reads by round](reads-by-round.md) and the beat: 4,167 calls a second and 30 ranges a node, even keys, 78% gets, 20% puts and 2% transfers by adds.
Hops took 80 µs, and 0.9 ms more between zones. Each cell is one run of throwaway switches, with about 1,800 transfers on 36 nodes and 5,000 on 300. It counts no CPU.

| | 36 nodes | A zone dead | 300 nodes | A zone dead | Raft's messages a call |
|---|---|---|---|---|---|
| Today's commit | 21.4; 21.4 | 24.0; 23.8 | 21.9; 21.9 | 23.3; 23.5 | 0.49 |
| Every write is proposed at each beat | 19.5; 19.5 | 21.0; 21.1 | | | 0.66 |
| A: the round runs beside the prepare | 18.9; 19.0 | 22.5; 22.4 | 18.8; 19.2 | 21.1; 21.9 | 0.49 |
| B: locks and decisions wait for no batch | 16.9; 17.8 | 20.1; 20.7 | | | 0.56 |
| **A and B** | **14.4; 16.8** | **17.5; 19.7** | **14.3; 17.0** | **16.3; 19.1** | 0.57 |
| A, and the two entries replicate side by side | 12.6; 16.4 | 14.3; 18.3 | | | 0.49 |
| The same, and B | 10.4; 16.1 | 11.7; 17.9 | | | 0.56 |

The last two rows answer a prepare before its lock is durable, which is unsafe. They are a bound for any parallel commit. It would take another 4 to 6 ms off a transfer, but only 0.7 to 1.8 off the mix, whose p99 is by then the puts'.

| Design | Round trips; syncs | Entries for two ranges | Verdict |
|---|---|---|---|
| **A and B** | 4; 2 | 3 | Chosen. It meets the target, narrowly, and changes no message, record or rule of recovery. |
| Parallel commit: lock every range, and count that as the commit | 3; 1 | 4 | The hottest key is locked, which [groups](groups.md) exist to avoid. A group's members depend on each other's conditions, so recovery must gather every lock and judge them again. |
| The home logs a decision that holds only if the locks prove durable | 3; 1 | 4 | Later writes to the hot key rest on it. A payer's failover would stop that key, which today waits for nobody. |
| Locks in the leader's memory, and all writes in the decision | 3; 1 | 2 | A new leader must ask every possible home before it serves. One dead range then stops all failovers. |
| The prepared range's followers acknowledge straight to the home | 3.5; 2 | 3 | Half a trip, for a second place that counts quorums |
| A range that is only read holds its keys in memory, up to its lease's bound | | None there | It looks sound, and is not modelled. No transaction of the mix has such a range. |

Others' parallel commits have had bugs of just the kinds that Ebb promises to avoid. I read these excerpts of their trackers:

- CockroachDB's coordinator could [roll back a transaction that was implicitly committed](https://github.com/cockroachdb/cockroach/issues/48301), and a [resent batch](https://github.com/cockroachdb/cockroach/pull/46596) could count a write of its earlier try towards the commit.
- TiKV's async commit [was not linearizable](https://github.com/tikv/tikv/issues/8589) until it took a timestamp before its prewrites, and could [commit below the time that collection had reached](https://github.com/tikv/tikv/issues/9526).

## The rule

**The round runs beside the prepare.** P8 needs only the commit's timestamp to follow the first round. A lock's stamp is just a lower bound for it.

1. When a transaction across ranges reaches its anchor, the node asks for a round, notes its number in the member, and passes the member on at once.
2. The coordinator sends a commit, or delegates a member, only once it has heard the round of every member in it. The request carries its clock, which has passed that round and every lock's stamp.
3. It prepares early only while its rounds are on time, and the epoch is not small. Otherwise it waits first, as today. If the round is late once the locks are held, it aborts, and tries again in that way. So a node that has lost the timekeepers holds a lock for one patience at most.
4. The answer still waits for a second round to cover the timestamp.

**Locks and decisions are urgent,** and do not wait for the node's batch. That adds 0.07 messages a call, and some syncs, whose CPU is not measured. If it lowers the rate that is held, it should apply only while the loop has time to spare.

**A resolve waits for company.** This is for the CPU, and adds nothing to the figures above.

5. The leader keeps the outcome in memory, unstamped, so that the range's closed time moves on. It logs it just ahead of its next command, or after 50 ms.
6. Until then the lock stands. A read, a fence, a retry, a split or a handover that meets it has the resolve logged at once, and waits as it does today. A write is logged behind it, and need not wait.
7. The leader acknowledges the outcome only once it has applied. The home keeps the decision until then, so a new leader can ask again.
8. The prepares for one node's ranges go in one request, and so do the outcomes.

A node's ranges log about 13 entries a second each on three nodes, and 3 on 300. So about a half and a sixth of the resolves would find company, if entries came at random.
I estimate that 5 to 8 take a further range from 92 µs to between 50 and 60. No design above that survives a failover does with less than a lock and a resolve, so the roofline is out of reach. Keeping a tenant's keys in one range does far more.

**Every attempt is a group.** Today a lone attempt's ranges judge their own parts, and a group's report values for the home to judge. Each has its own coordinator, prepare, lock and commit. They differ in one choice, which can be made for each part:

9. A range judges a part **in place** if it has a span, a large value or a claim, or if its transaction is alone. It then reports the verdict and the effects, and the lock keeps both branches. Otherwise it reports the values.
10. A part may be judged in place only if no earlier member of the group writes its keys. If one does, its member is left out.
11. The home takes the verdicts with its own, and judges the rest.

Rules 1 to 7 need no cluster version, since an old node sees only requests that it knows. Rules 8 to 11 do. Old locks must still resolve.

## What goes wrong otherwise

| Mistake | The model's story |
|---|---|
| The commit does not wait for the round | It is stamped below a write that was acknowledged before it began. |
| The home waits for the round, in place of the coordinator | That is safe, until a node of 0.5.0 leads the home and does not. |
| The round beside the prepare is the only one | The answer leaves before the timestamp is covered. |
| The commit has only the round's clock | A read of the past has moved the payer's clock, and the commit lands beneath that read. |
| A prepare is answered before it is durable | The home commits, and a failover can lose the payer's half. |
| A commit follows its abort | The lock has gone, and the payee is paid. |
| An outcome is acknowledged before it is logged | The home forgets it, the payer fails over and asks, and is told "aborted". |
| A read, a write, a fence or a retry passes a lock whose outcome is known | The read misses the transfer; the resolve overwrites the write; it applies inside the fence; the client is told of a refusal. |
| A resolve leaves the clock | The next write is stamped below it. |
| A new leader takes a try from before it began | The first try commits after its retry has looked for it. |
| Every member is judged in place | Two transfers both find the same money. |
| A verdict is sent to a node of 0.5.0 | It commits without the condition, if it ignores the field. |

## The model

`test/models/commit` has a payer's range and a home, each with a durable log, commands in flight and a leader's memory. A transfer has an `at-least` condition and two adds, and goes alone or in a group of two.
Around it are failovers, a coordinator that may stop anywhere, locks that ask the home, forgotten decisions, a retry at either anchor, a read of the past, another write and a rewind's fences.

| World | States |
|---|---|
| The five default tests | 1,061 to 455,980 |
| A group with two failovers, the read, the write and the rewind | 3.8 million |
| A retry with two failovers and the read, anchored at the home; at the payer | 13 million; 4.1 million |
| A retry with a failover and the rewind, likewise | 2.5 million; 910,344 |
| A retry with all of those at once | Stopped after ten minutes, with nothing wrong |

It checks no liveness, so rule 3 is only argued. It has one prepared range, and no splits, deadlines, claims or clearing queue. A receipt is the anchor's version, and the reservation of an idempotency key is left out.

## As built

Rules 1 to 4 are in `kv/txn/rounds.go` and `order.AskEarly`. [One commit](one-commit.md) has what became of 9 to 11. Rules 5 to 8 were dropped.

- "On time" is the test that reads by round already use: a round has ended within about 20 ms, and none is late. So only a busy node prepares early.
- A round that is 250 ms late aborts the group, and the members are refused. Their senders try again, and the anchor then makes them wait first. That needs no second way to retry.
- **The design missed one case.** The round may bring the news that the epoch has become small, and then it does not suffice. The range used to look again after the wait, so now the coordinator does.
- A transaction that is alone in its group still hears its round first. A false condition answers it with the prepare's stamp, and a caller may read as of that.

Reads by round need a new leader to log no lock before its first stamp is covered. Each range sees to that itself, whatever the coordinator has heard, so the two rules do not meet. That is argued, and run in the storms, and not modelled in one.
Five planted faults cover the waits. The model's other mistakes about rounds, aborts and retries had faults already, and those about lazy resolves have no code.

`BenchmarkDistantZones` in the simulator, on 36 nodes, with Zipfian keys. One seed each: a transfer's median, and then the mix's p99, in ms.

| | Three zones | One dead | Messages a call |
|---|---|---|---|
| Before | 21.6; 21.7 | 22.3; 22.6 | 1.89 |
| The round beside the prepare | 18.9; 19.4 | 20.5; 21.5 | 1.88 |
| **And no wait for a batch** | **14.5; 17.4** | **15.9; 19.3** | 1.99 |

**Hurrying is dear.** `12x2/billing/steady` ran three times each way, with a switch in one binary ("Trial: resolves that wait for company, and locks that wait for the batch").
It cost 193, 189 and 190 µs an operation against 186, 170 and 163, for a transfer's median of 5.0 ms against 8.6. Near zones have that time to spare, so a leader hurries only if every follower is 1.5 ms away.
I first went by the quickest round of the timekeepers. With a zone dead the p99 was then 20.6 ms, probably because one zone had a quorum of them.

**Lazy resolves gained nothing that I could measure.** In the same trial a resolve waited up to 50 ms for another command, unless a request waited. Saturated transfers cost 189, 196 and 179 µs with it, and 200, 169 and 207 without.
A saturated range already gathers its commands behind the one entry in flight. Requests by node were not built: frames to one node already share a packet, and all the routing and receiving of requests, the client's too, is about a seventh of the profile.

**The target for CPU is missed.** Three runs in turn with `8a50ef5f`, of `3x2/transfers/saturated` for 3 s, cost 215, 195 and 290 µs against 265, 242 and 181. That is 0.89 by the medians, within the noise, where the target was 0.6.
The worst run also had a p99 of 602 ms, against 114 to 195 in the others, and I have not found why. On twelve nodes the billing mix cost 207, 163 and 168 against 244, 218 and 198, with every other change since that release.

**What stands in the way** of cheaper ranges is that each is a Raft group with two entries on three replicas. In a profile of saturated transfers, system calls are 14%, applying 13%, the memtable 6% and allocation 9%, and no function of Ebb's own is over 2%.

## Wrong guesses

- I expected to need a parallel commit, as [an earlier entry](cheaper-transactions.md) did. The waits for two batches cost more than any round trip, and the first round was in series only so that a node without timekeepers would log nothing.
- I expected the overlap alone to meet the target. It saves 2.5 to 3 ms, and about 2 with a zone dead.
- I hoped for one entry in each further range. Every way to it moves the lock somewhere that a failover cannot find.
