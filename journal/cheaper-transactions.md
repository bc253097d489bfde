# Making a transaction across ranges cheaper

**Problem.** In release 0.3.0 a transfer took 23 insertions in the engine for its 6 versions, and an invoice 60 for its 12. At saturation a Zipfian transfer cost 300 µs and 440 allocations on three nodes.
The targets were 2.5 times the transfers for a CPU-second, 1.8 times the billing mix, and 0.15 of the allocations. All three were missed: see [the record](figures-and-targets.md#the-request-path).

Packed locks, scratch memory, shared allocations and the carrying of decisions were [later deleted](smaller-core.md).

## Each change alone

Each pair of builds ran three times in turn, with transfers from 1,024 callers on three nodes. The machine was crowded, and one build's CPU varied by half, so only the counts are given. Other commits lie between some rows.

| Change | Allocations a transfer, before and after |
|---|---|
| The applied record carries short-lived locks and decisions, and is stored once a batch (`f3c1e47c`). That removes up to 17 of the 23 insertions. | 448, 458 |
| A decision goes with the next command once its locks are resolved (`a6b55449`). It used to stay two seconds, and so could not be carried. | 458, 444 |
| Followers decode entries into messages that they use again, and leave locks packed (`be8ec276`) | 444, 380 |
| Leaders prepare and commit in scratch memory (`6c8cc5b7`, `7a5e402b`) | 280, 200 |
| [The clearing queue](clearing.md) | 202, 213 |
| Calls are used again, and a step's messages share an allocation (`1dfa210d`) | 213, 181 |
| The usual requests are decoded and checked in one pass (`7265fabf`). The billing mix went from 20.1 to 16.6. | 187, 163 |
| Locks of up to 8 KiB are carried, and not 2 (`946a8385`). A clearing group's had been copied by each follower. | 163, 141 |
| A set of one key, a short value and a lock's member each take one allocation (`395e8943`) | 141, 130 |
| Commits and packets are decoded with few allocations too (`4ec3a324`) | 130, 114 |

The first six together, with [Raft in place](raft-in-place.md), took a transfer from 299 µs to 168 on an idle machine. The next three removed a third of the remaining allocations and **gained no CPU that I could measure**:
176 µs in another sitting, with the billing mix at 39 against 38.5. With the last, allocating fell from 10% of the profile to 8%. I had expected more, because I counted a first touch of new memory as the allocator's, and that touch stays when two objects become one.

The cache of latest values now finds an entry through a flat table, and not Go's map (`5ccef5a6`). A scattered get among two million keys went from 1,170 ns (906–1,224) to 870 (764–1,190) in eight noisy pairs. That is about 1% of a request.

## Where a lock lives

| Option | Outcome |
|---|---|
| A record for each, as before | Two insertions on each of three replicas, for something that lasts milliseconds |
| Only in memory, until a flush needs it | Not built. The engine flushes when it likes, and must then hold a whole state of each range. |
| **Inside the applied record** | Every batch rewrites that anyway, so a restart or a snapshot needs nothing new. A lock that lasts a second, or is large, still gets a record of its own. |

## Huge pages lost

The memtable's skip list is a tenth of every profile, and nearly all of that is misses of the processor's cache. `d31191e7` merges the full parts of the heap into huge pages once a second. These are three pairs on an idle machine, in µs without and with it.

| Load | First pair | Second | Third |
|---|---|---|---|
| Billing on three nodes | 71, 52 (disturbed) | 39, 41 | 39, 46 |
| Transfers on three nodes | 244, 239 | 176, 194 | 177, 196 |
| Billing on eight cores | 20.7, 20.4 | 18.5, 19.5 | 18.9, 20.6 |

The runs lasted seconds, in a heap that was still growing, so they paid for the merging. A node that has run for an hour might gain the 6% of an earlier trial. But [a steady load](fewer-packets.md) showed nothing either, and merging stalls the process, so it was removed.

## What is left

| Share of a saturated node's CPU | Billing | Transfers |
|---|---|---|
| System calls, mostly one read and one write of a socket for each request | 33% | 19% |
| The turn: replicas, Raft and the coordinator | 30% | 39% |
| The memtable | 10% | 10% |
| Decoding and admitting | 10% | 14% |
| Flushes and compactions | 2% | 5% |

No function of Ebb's own is over 3%. With 256 independent clients, the kernel alone takes 13 µs of the 24 that the billing target allows. The same cluster serves 210,000 to 260,000 a second, and not 130,000, when 8,192 callers share 32 clients.
For transactions the next step is fewer entries: preparing everywhere at once and counting that as the commit. It changes how a transaction is recovered, and was not built.
