# Read-modify-write on a hot key

This is still how `Update` works. Balances now use [adds](adds.md), which [need no turns](hot-accounts.md).

A transaction is one request, so read-modify-write is a read and then a conditional write. On a hot key most of those
writes fail, and the winner is whoever is nearest, so some callers lose for seconds.

A *claim* is a read that also takes the next turn at a key, oldest first, for a short time. It is only a courtesy:
the conditions keep the answer right. The question was how the client should use it.

The table is from three whole nodes in the simulator's virtual time (0.1 to 0.4 ms a message, syncs free). 32 callers on four
clients made 2,000 updates, each of one shared key and one of its own, nearly always in another range.

| The client | Updates a second | Median | Worst | Runs of the function |
|---|---|---|---|---|
| Reads and retries, with no claims | 308 | 3.6 ms | 3,853 ms | 49,157 |
| Claims all its keys after one lost race | 400 | 81 ms | 94 ms | 3,998 |
| Claims only the keys that changed (A), and remembers such keys for a second or two | 452 | 71 ms | 130 ms | 2,094 |
| A, and puts the hot key's write first | 531 | 60 ms | 114 ms | 3,998 |
| **A with both, which was kept at first** | **532** | **60 ms** | **114 ms** | **2,062** |

In A the other keys are read before the claim. The median without claims is low because a few callers win again and again.

- Claiming every key was the first design. It puts the reads of later keys inside the turn at the hot one, and a claim on an earlier
  key can expire while its owner queues.
- The first write's range commits in one log entry, and every other range takes a prepare and a resolve. So the order of
  the writes, which means nothing to the user, decides how long the hot key is held.
- Remembering hot keys adds no throughput, since the lost race is run outside the turn. It halves the work. The memory is 256 atomic words.

The first read is one round, with no snapshot: the commit's conditions check it anyway, and a linearizable read across ranges takes
two. The price is that the function can see versions that never coexisted. So its error, such as "insufficient funds", is returned only
after a transaction without writes has confirmed them.

Since those runs, an update's transaction also *yields*: it fails at once on another's claim instead of waiting with a lock held elsewhere. An update
that fails with nothing changed cannot tell which key was claimed, and then claims them all.

`BenchmarkHotKey` in `client` makes the same comparison on real processes.

## Claim one key, not every contended one

On 27 machines with 5 to 12 ms between them, a turn took about 80 ms, and 35,439 of 5 million requests timed out, all
transfers. Three things made a queue worse than its length: a claim on a warm account was held while its owner queued for the
hottest, which turned warm accounts hot; after a long wait the other account had changed, so the turn was wasted; and the
oldest claimant, served first, was the one about to give up. Now the first claim is for the busiest key alone, the others are
read again after a long wait, and a turn is not given to a request with less time left than a claim lasts.

On those machines this changed little: a third of the transfers still timed out (14,466 in 20 s, against 16,946). The
hottest accounts are offered about 120 transfers a second, and one turn was a round trip to the client and two rounds of Raft,
so no ordering could serve them. The turn itself had to get shorter.

## End the turn when the write is stamped

A transfer's turn at its hot account had four parts in series: the trip to the client and back, the trip to the other range,
that range's round of Raft, and the anchor's round. Once the anchor has stamped its write, only the loss of the leader can stop it. So the next
claimant is now shown that write at once, marked as pending, and the last round overlaps its turn. Its conditions are checked as before, against
what has been applied, so the commit protocol did not change. One thing new must hold: if the write is lost, no other may take its timestamp.
A write is therefore shown only if its stamp is within the lease's bound, and no split or change of members is in flight.

The client changed with it. It used to remember lost races, and guess the busiest key from which was written last. When two accounts are both saturated
that guess is a coin toss, and the second account was always claimed by someone else, so the first turn was always wasted. Now the first read
reports each key's queue, and the update joins the longest. When its turn comes it claims any other key that may have changed, from the *front* of that
key's queue, since everyone behind it is waiting too. Two updates can then wait for each other, so the younger reads without a claim after 50 ms.
The memory of hot keys is gone, and so is claiming in key order.

`BenchmarkContention` in `internal/harness/sim` offers 9,000 transfers between Zipfian accounts to five nodes in virtual time, with a 3 s timeout. The second
column stands for a busy disk, and the last two for distant machines. Each cell is the share that failed, then the p90 in ms, from one seed.

| | 0.1 ms a hop, 0.4 ms a sync, 4,000/s | 0.2 ms, 5 ms, 500/s | Only six accounts; 0.1 ms, 0.4 ms, 600/s | 2 ms, 1 ms, 300/s | 2 ms, 1 ms, 750/s |
|---|---|---|---|---|---|
| Before | 0; 1,605 | 16.6%; timeout | 61%; timeout | 5.5%; 2,698 | 16.3%; timeout |
| Pending writes shown, longest queue first; a second key claimed only if it had a queue | 0; 919 | 10.3%; timeout | 25%; timeout | 0.8%; 936 | 11.2%; timeout |
| Also if last written no longer ago than the wait | 0; 440 | 6.5%; 2,699 | 0; 1,192 | 0; 86 | 8.3%; 2,698 |
| The same, with eight times the wait | 0; 373 | 6.4%; 2,698 | 0; 820 | 0; 82 | 8.2%; 2,699 |
| With four times | 0; 378 | 6.3%; 2,698 | 0; 783 | 0; 81 | 8.3%; 2,699 |
| **Four times, and a turn's entry need not wait for the one before it (kept)** | **0; 213** | **4.7%; 2,682** | **0; 1,007** | **0; 77** | **7.9%; 2,696** |

I expected a second claim to pay only when the key had probably changed, since it adds a round trip to the turn. The table says that it hardly matters how
eagerly it is made, and matters a great deal that it is.

On real processes, 32 callers on one account went from 446 transfers a second (386 to 469) to 642 (574 to 681), in four runs each, taken in turn.

The cost is that `Update`'s function can be shown a write that never commits. It could already be shown versions that never coexisted, and as then, nothing
comes of that run. The first version of this crashed on a rewind's lock, which has no writes to show. The simulator found it within 100 seeds.

## Queue in the client

Under overload some fifty accounts are offered more turns than they can give. Each had hundreds of claimants at its node, which every write to the range looked through, and most
of them waited ten seconds to fail. Thirty seconds of that brought 83,000 refusals, each a round trip.

A key needs only a few claimants at its node to stay busy. So a client runs eight updates of a contended key at a time, and the rest wait in it, before their first read. There they cost the cluster nothing, and
the client can see how fast the line moves. It refuses a newcomer at once if the line is longer than the key serves in the time that the newcomer has. It judges only after watching for more than half of that time,
so that a failover is not taken for a slow key. Between clients the turns now go round, where they used to go by age alone, so one client's flood no longer makes another's update wait for all of it.

That was not careful enough. On a machine with four times more work than cores, `TestGrowAndShrink` had nine transfers refused while their account served ten a second. A key that is slow for some seconds
and then recovers would have served them all, as a test in virtual time then showed. Now nobody is refused until a waiter in that line has given up, so a guess never causes the first failure.

`BenchmarkContention`, with eight clients, as above. A waiter gave up with a quarter of its time left in these runs. That caused the failures in the third column, and it is now an eighth.

| Running at a time | 4,000/s | 5 ms a sync, 500/s | Six accounts | 2 ms, 750/s |
|---|---|---|---|---|
| No limit | 0; 221 | 4.7%; 2,634 | 0; 1,644 | 8.2%; 2,685 |
| 16 | 0; 229 | 4.8%; 2,302 | 0; 1,630 | 8.2%; 2,333 |
| **8** | 0; 252 | 4.9%; 2,162 | 0.3%; 1,890 | 7.8%; 1,772 |
| 4 | 0; 260 | 5.0%; 1,772 | 0.2%; 1,776 | 8.0%; 871 |

The rows for 16 and 4 also counted the client's own line when choosing the busiest key, which changed next to nothing at 8 and was dropped. The six accounts looked much worse than the 1,007 above,
until the run with no limit showed that the seed had changed, not the client.

The same share fails, only sooner: this gives a key no more turns. On real processes, 32 callers on one account made 526 to 568 transfers a second before and 496 to 580 after, in four runs each on a crowded machine.

## What is left

A turn is still two round trips and a round of Raft. With 5 ms round trips that allows some 60 transfers a second by my sum, and the billing mix offers its hottest account twice
that. I thought three designs through and built none of them.

- **Hand the turn on when the transaction reaches its anchor.** A turn would be one round trip. But the value would have no timestamp yet, so a function that
  stores a version's `At` would store a wrong one, and only under contention. One failed condition would also fail every update chained behind it.
- **Lock the other account before the turn comes**, and let the anchor's decision carry that account's new value. This also leaves one round trip, and
  timestamps stay exact. It changes the commit protocol, and holds a lock while its owner queues, which is what made circles of waiting before.
- **Arithmetic in the store**: "subtract 5 if at least 5". There would be no turn at all. It is the only one of the three that does not depend on the
  distance to the client, and the one that I would build. It is a new kind of write, not a faster read-modify-write, so it would not move these figures.

Merging one client's queued updates into a single transaction would scale too, but the key's history would lose the values in between.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

- Transfers through busy keys do not wait for each other, if each has at most 128 conditions and writes, 64 KiB and no span. Nor do updates that only add to the busy keys.
  A larger transaction should write its busiest key first, which spares that key a lock.

If your function is slow, the client asks for a turn of twice the time that its last run took, up to a minute.

A client runs eight updates of a contended key at a time, and queues the rest. One that has waited for seven eighths of its time fails with `ErrOverloaded`.
After that, new updates of that key fail at once, for as long as the queue is too long to serve them by their deadlines. Other keys are not affected.
