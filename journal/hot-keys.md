# Read-modify-write on a hot key

A transaction is one request, so read-modify-write is a read and then a conditional write. On a hot key most of those
writes fail, and the winner is whoever is nearest, so some callers lose for seconds.

A *claim* is a read that also takes the next turn at a key, oldest first, for at most 100 ms. It is only a courtesy:
the conditions keep the answer right. The question was how the client should use it.

The table is from three whole nodes in the simulator's virtual time (0.1 to 0.4 ms a message, syncs free). 32 callers on four
clients made 2,000 updates, each of one shared key and one of its own, nearly always in another range.

| The client | Updates a second | Median | Worst | Runs of the function |
|---|---|---|---|---|
| Reads and retries, with no claims | 308 | 3.6 ms | 3,853 ms | 49,157 |
| Claims all its keys after one lost race | 400 | 81 ms | 94 ms | 3,998 |
| Claims only the keys that changed (A), and remembers such keys for a second or two | 452 | 71 ms | 130 ms | 2,094 |
| A, and puts the hot key's write first | 531 | 60 ms | 114 ms | 3,998 |
| **A with both, which was kept** | **532** | **60 ms** | **114 ms** | **2,062** |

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
hottest accounts are offered about 120 transfers a second, and one turn is a round trip to the client and two rounds of Raft,
so no ordering can serve them. What would: handing the turn on when the transaction reaches its anchor, with the value that it
will write, so that a turn is one round trip. That shows uncommitted values to the next caller's function and needs
conditions to be checked against writes in flight. It is not built. Merging a client's queued updates into one transaction
would scale further, but the key's history would lose the values in between.
