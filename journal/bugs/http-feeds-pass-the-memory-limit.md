# HTTP feeds of large transactions passed the memory limit

Found by following large values on nodes of 256 MiB.

| Load on one node | Its peak in one run, MiB |
|---|---|
| 30 callers ask for a feed of 4 MB values, and read nothing | 302 |
| The same, with a value of zero bytes, each of which takes six in JSON | 491 |
| Four callers read a transaction that deletes 48 MiB | 635 |

**Cause.** A node limited its feeds by number, as if each held a window of 4 MiB. But a feed held a whole transaction, of up to 64 MiB, and then its JSON.

## Options

| Option | Outcome |
|---|---|
| Borrow from the memory for answers | Not built. A feed's own loan would have the node refuse the pages that it still needs. |
| Large events take turns | Not built. One slow caller would hold up the others, and a single event of 64 MiB would still be too much. |
| Divide transactions at 1 MiB over HTTP | Not built, though it is one line. A consumer that ignores `more` would apply half of an ordinary transaction. |
| Reserve a window's worst case before reading it | Not built. Two idle feeds would fill a small node's share, and a feed that waits for a dead range would stop the others. |
| Also reserve pages as they arrive, from a pool for feeds | Built once, on a new allocator that was never released. The limit on the number of feeds already bounds their windows. |
| **Read in parts of 1 MiB, and join them into one line as they are sent** | Chosen. Eight callers, twice as many as above, each get the whole transaction, and no node passes its memory. |

A joined line has its cursor at the end, since that is not known sooner. If the feed fails inside it, the connection is broken off with no newline, so a part cannot pass for all.
Long values are encoded in pieces of 24 KiB.

**Not counted.** The pages of one poll that are still on their way, from up to 32 nodes.

**Cost.** A failure inside a long line has no error line, only a broken connection.

**Tests.** `TestHTTPFeedsOfALargeTransactionStayWithinTheMemory`, `TestLargeTransactionIsOneLineOfTheFeed` and `TestATransactionsPartsMakeOneLine`.
