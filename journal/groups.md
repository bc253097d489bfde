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
