# Transactions in groups

This supersedes the client's choice of anchor in [hot accounts](hot-accounts.md).

## The problem

Each transaction across ranges had a task, a lock record, a decision record and four requests of its own. A key outside its anchor's range was locked for two rounds of
replication, so it served a few hundred transfers a second. Clients avoided that by learning which key was hot and anchoring there, which had two faults.
Each new caller first took the lock once: 1,024 callers on five new clients made 930 payments a second, and 571 of them failed. And of two hot keys only one can be the anchor.

## Options

| Option | Outcome |
|---|---|
| Escrow: several transactions hold a key at once | Rejected earlier. In a model, 97% of results disagreed with timestamp order. |
| Group by the client's anchor only | Payments have cold anchors. Each payer's range would take the hot lock in turn, and with 80,000 ranges no two payments would share a group. |
| Forward each transaction to the hot key's leader | One more hop, and a second kind of batch to carry it. It still needs the anchor's range to guard against retries. |
| Locks in the leader's memory only | It saves a round of replication, but a new leader must then ask every possible home before it serves any key. |
| Prepare every range at once, and call that the commit | One round in place of two, but the hot key is then locked, which is the worst place to spend the time saved. |
| **Groups whose decision is logged at the hottest key, wherever their coordinator is** | Chosen. |

Two roles of the anchor had to part. The **anchor** is where a retry looks for its first try. The client fixes it, and it never changes. The **home** is where the decision is logged, and takes no lock.
The node picks it for each attempt. This is safe because every attempt either locks the anchor or is decided there, so the anchor's range still sees all tries in order.
A retry waits there for any lock of its own, searches, and concludes as a refusal would. From then on no earlier try can commit, and the retry joins a group like any other.

## The protocol

A group's prepare only locks and reads. The home then judges each member in turn, against its own keys and the locked ones as earlier members leave them, and stamps each.
Every member is an ordinary command with its own request, tag, user and count, so versions, repairs and the index cannot tell that there was a group. The commands and the decision are bound into one entry.

The lock cannot hold the results of adds, which depend on who commits. It has each key's value before the group, and the resolve replays the members that committed. The decision could have carried the writes instead,
but then every value would be logged twice. A group in which every condition fails still logs its decision, since those answers rest on locks that must not have been aborted.

Members are strangers, so one stuck key must not stop the rest. And groups that waited as a whole would deadlock with odds that grow as the square of their size. So an ordinary group waits for nothing, and a member that
finds a key taken is left out. It moves to a queue for that key, whose groups do wait, as their first member would alone. After four such keys it runs alone, with the old queue's fairness.

A queue has no timer. A member that cannot wait for the group under way starts another queue. The coordinator has no task for a group: each step runs where the last answer arrived, and only a try that fails gets a task.

## The roofline

A transfer must leave two versions on three replicas. By the profile on a busy machine an insert in the memtable takes about 2.7 µs, which makes 16, and I estimate 15 more for reading and answering the client. So six cores could serve about 190,000 a second,
and by a rougher guess the one loop that leads the hot key 60,000. The least latency is two rounds of replication in series, and a queue adds half of that again.

| For each transfer | Alone | In a group of n |
|---|---|---|
| Requests after the client's | 4 | 4/n |
| Records written and deleted, on each replica | 2 and 2 | 2/n and 2/n |
| Tasks | 1 | 0 |
| Round trips in series; rounds of replication among them | 4; 2 | The same, plus the queue |

## What each part gives

The scenarios are in `bench/transfers.go`, on three nodes of two cores. These are medians of three runs in turn on an idle machine, before the last two changes below. Steps were 1.5 s, and rates were held for only 5 s.

| | Before | Groups |
|---|---|---|
| `payments`, a second | 666 (467 to 11,843) | 48,129 (47,375 to 52,085) |
| Their slowest, ms | 9,769 | 155 |
| `transfers` between cold accounts, a second | 26,428 | 28,247 |
| Their CPU, µs each | 189 | 133 |
| `hot-payer`, held at p99 <= 20 ms | Not run | 7,993 (6,920 to 13,211) |
| `hot-pair`, likewise | Not run | 8,892 (3,154 to 10,240) |

At 10,000 a second the short steps had a p50 of 9 to 10 ms for the payer and 7 to 9 for the pair, and a p99 of 16 to 21. The p50 hardly moves up to 15,000, so the limit is the tail of the syncs, times their number in series, and not the CPU.

The figures below are from a machine with twice as much work as cores. They were taken in turn, and are rough.

| Change | Without | With |
|---|---|---|
| One group at a time from a queue, in place of preparing the next while the last commits (97dffe0) | Payments cost 113 to 120 µs | 82 to 93 µs, and no more latency |
| Delegating to the home's leader, and not gathering groups of several | The pair's p50 at 10,000 a second was 18 ms, and the payer's 29 | 12 and 18 |
| Groups for up to 128 keys, each range being sent only its part | 100 keys in 30 ranges took 9.7 ms | 7.6 ms, beside etcd's 9.0 |

In virtual time, `BenchmarkTransfersByAdd` has 64 callers, and about 3,450 a second would mean that none waits. Two hot accounts went from 75 to 3,029, and eight from 226 to 722.
One hot account fell from 3,451 to 2,783, which is the queue's half cycle. On real processes, in single runs at different times, eight hot accounts went from 183 a second to 10,274.
`BenchmarkHotAccount`, from a cold start with 256 clients, made 14,065 transfers a second, and the slowest took 222 ms where it had taken 3 to 10 s.
In one run the billing mix held 82% of the plain mix's rate, on a machine too busy for either to reach its own limit.

## Wrong guesses

- I expected overlapping groups to cut latency. The hot node's loop was the limit, and three times as many groups only made its turns longer.
- I thought two hot accounts would need no forwarding, since only two nodes anchor them. But their groups took the lock in turn, each frozen while it waited, so a transfer saw three cycles where one queue gives one and a half.
  With a third, cold key as anchor there would have been as many turns as nodes. Hence the delegation, which is the forwarding that I had rejected, but only for members that must wait for a lock.

## Found by review

Nodes hear of the cluster's version one by one. A home that was still at version 1 left every member out and gave no outcome, and the coordinator crashed on that if another range had already locked.
The drill's transfers by adds were judged only by each other, and most balances see one. It now reads them all at the end.

## What is left

- A transfer that comes alone still costs three entries and nine syncs. Its resolve could ride on the range's next entry when nobody waits, at the price of longer locks.
- Payers in thousands of ranges make groups of one. They take no hot lock, but each has its own decision. One commit could serve several queues with the same home.
- A transaction with a span, one of over 128 keys, and an `Update` have their home at their anchor. They lost the client's choice by heat, so their busiest key should come first.
- A refusal by a key outside the home now costs a lock and a decision, where a prepare used to answer it at once.
- In locks and decisions the field that names the home is still called `anchor`, as format 1 has it.

## The finer rules, at `8fa4fda2`

In one range a transaction is one log entry, shared with whatever else arrived meanwhile. Across ranges, the leader of its first
written key, the **anchor**, coordinates it. One range, the **home**, takes no lock. The others are prepared, and the home then logs its writes together with the decision. A prepared range locks the
keys that the transaction may write, and shares those that it only reads. Conflicts go to the older transaction. A range with an
overdue lock asks the home, which logs "aborted" unless it has decided. Requests that wait for such a lock hold up no other key.
A transaction of 1 MiB or more keeps its locks while it is copied, for as long as its sender renews it. Reads of its keys wait, and so do previews. A freeze that chooses it, or a rewind, aborts it once a lock is 5 s old.

A lock does not list the keys of a large span that it deletes. After the commit its leader deletes them in small steps, and calls inside the span wait for the last.

Small transactions over the same ranges go as a **group**, whose home is the range of their hottest key. They share their locks and one decision. The home checks each one's conditions and stamps it, one after another.
Any other transaction is alone in its group, and each range checks its own part. Once a group's locks are resolved, the home's next log entry removes its decision.
Most locks and decisions last only milliseconds. So they are stored inside the range's record of its applied index, which is rewritten anyway, and cost Pebble no extra key. One that lasts a second gets a record of its own.

A group does not wait for another home's lock, and leaves out the members that need it. If the key and their home are hot, the key is now **contended**: transactions that name it go to one node's **clearing queue**, whose group takes members whatever their ranges and locks each key once for them all.
That group waits half a second for a range, or up to 2 s over slow links. A transaction that it cannot serve, or whose key is not hot, joins a group that waits for that key.

When several `Update` calls compete for a key, each **claims** a **turn** at it. A write waits for a turn that is older than itself, holding no lock meanwhile, and goes ahead of a younger one. A caller that gives up
withdraws its claim. When a turn runs out unused, the callers behind it must ask again. So however many callers have died, they waste only one turn.

Calls that wait for a stuck lock, a turn or a range without a leader may fill only half of a range's queue, or of a node's room for transactions across ranges.
A current read across ranges holds nobody off while one of its ranges has no leader. Such reads of the same keys share their holds, so a crowd of them cannot keep the writers out.
