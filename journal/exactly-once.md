# A retry never applies twice

Its remarks on copies of a request, and on nodes that stall with one, are superseded by [expiry.md](expiry.md).

**Problem.** After a failover the client cannot tell whether its write committed, and must be able to send it again, even
if the range has split or moved meanwhile.

**Options.**

| Option | Cost of a first try | Splits and snapshots |
|---|---|---|
| A record for each request | A second Pebble key, and later its deletion, on three replicas; Pebble's writes are most of a write's cost | Must be divided |
| A table in memory, saved with each entry | A key an entry, and about 70 MB a node for a minute at 30,000 writes a second (estimated) | Must be copied to both halves |
| The request's id inside the version | A few bytes | Moves with the key |

The third is built. A retry looks through the anchor key's versions since the request began. Transactions that can write
without touching the anchor (an else branch, or only deletions of spans) leave a receipt for 30 s instead.

**The hole in all three.** Finding the earlier try is not enough. A retry can be told "condition failed", and the delayed
first try can arrive later, when the condition holds, and write. Checking every first try would put a read in front of
every put. Instead each try says when it was sent. A leader remembers the retries that it has seen for 10 s, and refuses
anything sent before that, or before it became leader. The refusal carries a fresh timestamp, so a live client just sends
again, and a first try reads nothing.

**Past the evidence.** If the threshold has passed the request's start, or its receipt has expired, the answer is "outcome
unknown", never a guess.

## Changes to the cluster's records

**What we got wrong.** We took pins, settings, users and node states for idempotent, and let the client simply ask another node. They are idempotent only while nothing else happens.
One seed, on a branch, was refused a read under a pin: the try that the client had left committed after its retry, with an earlier expiry. By the same path a late `pin release` could drop the pin that
replaced it, and a late `users add` could bring back a user who had been removed.

| Option | Outcome |
|---|---|
| Make each commit depend on its own record | Not enough. It stops a late transaction, but a late *request* reads the record afresh. |
| Give the node's transaction the client's id | Not built. That rule is for tries with the same conditions and the same anchor, and these differ from node to node. |
| **A receipt in the same transaction** | Chosen (`meta/once.go`). These changes are rare, so two more reads and a record do not matter. |

Receipts are dropped after a minute or two by a later change, which moves a floor in the same commit. A call from below the floor is refused, so no clock decides whether a receipt is still needed.
Our first version let an idle client start with an old clock, and if its first try went unanswered every retry was refused; it now asks the time first.
A retry of a release that had succeeded now says so, where it used to end in "outcome unknown". The pins that scans take leave no receipt.
