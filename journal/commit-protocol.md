# Transactions: the anchor goes last

The choice of anchor and the wait for writes in flight are superseded by [hot accounts](hot-accounts.md), and the queue's rules by [waiting](waiting.md).

**Problem.** Textbook two-phase commit over two ranges logs two prepares, a decision and two resolves: five entries, each
replicated three times. Transfers between two accounts are the common case.

**What is built.** The leader of the first written key coordinates. It prepares the other ranges, and then its own range
checks its conditions, writes and records the decision in one entry. A transfer is three entries, and the client is
answered after two. The anchor's keys are never locked. The price is that the phases are in series for the anchor,
which they were anyway for the decision.

**Evaluate at the leader, not at apply.** Checking conditions as entries apply needs no knowledge of what is in flight,
but makes all three replicas read for every conditional write. Here the leader waits for writes in flight on the same keys
and logs only effects. Blind writes wait for nothing but locks.

**Transactions return no reads.** They name the spans that they will read, those are locked with the rest, and the client
then reads as of just below the commit. A duplicate thus gets the same reads as the original for free, and the log
protocol has no results to store. It costs a round trip for transactions that read.

**Deadlocks.** Each range has one queue, ordered by age, and a retry keeps its age. A request that holds locks elsewhere
gives way after 50 ms if anything older is in front of it. Most locks go within a few milliseconds, so giving way at once
would abort transactions that only needed to wait.

**A rewind's decision is its job record.** A second record at some anchor would need its own rule for when it may be
dropped. With the record as the decision, commit, abort and cancel are conditional writes to one key and cannot race.
The cost is that a fence needs the meta range to end.

**Hot keys.** Optimistic retries on one account starve the unlucky. After a conflict the client *claims* the next turn at
the key. Claims live in the leader's memory and give only order; the conditions still give safety.
At first every writer waited for a claim. On a busy machine the drill's transfers then collapsed, with 686 timeouts at only 100
transfers a second: a transfer that had locked one account waited for a claim on the other, whose owner waited for that lock,
and each such circle cost 50 to 100 ms. Now nothing that holds a lock waits for a claim. An update that meets another's claim
fails at once and joins the queue.

**Readers and the client's clock.** A current read answers at or above the highest timestamp that the client has seen. I
first made it wait for the range's safe time to get there, then saw that on a busy range this queues nearly every reader
behind unrelated writes. It now waits only for writes in flight on its own keys.
