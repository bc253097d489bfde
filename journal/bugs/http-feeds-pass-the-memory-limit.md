# HTTP feeds of large transactions pass the memory limit

**Open.** Found by following large values on nodes of 256 MiB.

| Load on one node | Its peak in one run, MiB |
|---|---|
| 30 callers ask for a feed of 4 MB values, and read nothing | 302 |
| The same, with a value of zero bytes, each of which takes six in JSON | 491 |
| Four callers read a transaction that deletes 48 MiB | 635 |

**Cause.** A node limits its feeds by number, as if each held a window of 4 MiB. But a feed holds a whole transaction, of up to 64 MiB, and then its JSON.

**Fixes that were considered, and not built.** If feeds borrowed from the node's memory for answers, a feed's own loan would have the node refuse the pages that it still needs.
If large events took turns, one slow caller would hold up the others, and a single event of 64 MiB would still be too much. Sending a line in pieces, as its writes arrive, would remove the cause.

**Test.** `TestHTTPFeedsOfALargeTransactionPassTheMemoryLimit`, which is expected to fail.
