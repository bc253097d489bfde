# A plan that does not fit in memory goes to disk

## The problem

A plain rewind takes 0.1 s whatever its size, but [its undo could be refused](bugs/a-rewind-was-too-large-to-undo.md). Every transaction that stays, or that builds on another, is a node of one coordinator's graph.
On 72 machines that plan [reached 92% of its room](the-hard-case.md#the-fourth-run), and its node passed its `--memory`. [More caches](the-undos-caches.md) had only moved the limit.

These grew with an undo. The sizes are from the code.

| What | Bytes | For each | Counted against the limit |
|---|---|---|---|
| Nodes, their index and edges | 45 to 53 | Transaction in a chain that is not inert | Yes |
| Entries of the census | 30 to 42 | Exception | Yes |
| Fates, if it cuts | 40 | Transaction that stays | Yes |
| Fingerprints | 4 | Exception and page that it wrote in | Yes |
| Ledgers | 300, and 24 a write | Counter that may end below zero, or long chain | Yes |
| Lists for looking up, staging and listing | 16 to 60 | Exception | **No** |
| Cached censuses | 12 | Write | Yes. What did not fit was read again for each slice. |
| A range's pieces, on each replica | 12 | Exception that wrote there | **No** |
| The index of a range, loaded by each seat that walks it | About 15 | Write of the range, up to 2 million | **No** |

The last was a surprise. With the graph on disk, the first run still made no headway in seven minutes. Its heap had 78 MB of those indexes, of a limit of 170, and a quarter of its CPU collected garbage.

## The options

| Option | Verdict |
|---|---|
| [Each range decides its own transactions](rounds-that-converge.md#the-design) | It does nothing for transactions that cross ranges, and its model lacks splits. The listing and the account would need new queries. Not built. |
| A marker's rule holds what lies beneath a later put, with no exception | It spares the ranges their pieces for those keys. But a marker changes its meaning, every reading of a write without its key's later ones must decline, and the account needs the nodes anyway. With two keys to a transaction and half of them rewritten, a quarter of the writes still need an exception. Not built. |
| Divide the graph among the nodes | A new protocol with losses to model, and one node gains nothing. Not built. |
| Make a node only when its transaction becomes an exception, and read its chains again then | Each step of the spreading is a round of reading, inside the fence too. Not built, except where no reading is needed: see below. |
| Map a file into memory | A fault stops a thread where the collector cannot, a full disk is a signal, and the pages count as the process's. Not built. |
| Sorted runs on disk in place of the graph | All its reading would be in order, so this is the design for a disk that the kernel cannot cache. It replaces the numbers of nodes in ten files. Not built. |
| **The same tables, as lists that go on in a scratch file** | Chosen. No message or stored byte changes, it serves filtered rewinds and previews too, and the rule's code is the same. |

## The design

**A chunk of a list is placed once,** in memory while the plan has room and else in the file. So a small plan takes no lock and makes no file, and no reader has to be told that its data has moved.
Blocks of 4 KiB pass through a small cache, and their checksums stay in memory, which also catches a lost write. The file is unlinked and never synced.

**A failed file reads as zeros, and the plan asks before anything leaves it.** An error from each access would have touched every line of the rule. If the disk has no room, chunks stay in memory up to the old limit, so a full disk refuses nothing that it did not before.

**Whatever goes through all the exceptions does so in batches,** sorted through the same file: by time to look them up and to list them, and by hash to stage them. A plan of one batch makes the same requests as before.

**The index keeps each fingerprint beside its node, in the fingerprints' order.** A miss then reads no node, and growing goes through the file once.

**A chain that only its own key can decide is not sent.** If each of its open writes is a transaction by itself, or the undo cuts, and nothing in it stays above them, then only a later write to that key can make an exception. The chain is read again then anyway.

**A replica moves its pieces' lists to a scratch file** once the node's pieces have an eighth of the engine's memory. A piece is written before its copy is dropped, so a full disk only leaves it in memory.
A failed read of one stops the node, which loads it again from its records. Below that share, reads under a marker are as they were.

## What it gained

These are of `bench/undo`, on one node of 256 MiB with six ranges. Each row is written twice before the rewind. Every row and the account were right in each run that was left time to read them.
Before, the first case was refused at a peak of 339 MiB.

| 2 million rows; three runs each on six idle cores | The undo, s | Its peak, MiB | Reading all rows afterwards, s |
|---|---|---|---|
| Each write is a transaction | 6.8, 6.8, 5.7 | 220 | 2.1 |
| The same, and 80% have been written since | 23.2, 22.1, 26.6 | 226 | 8.4 |
| Transactions of 20 rows in all ranges, and 5% written since | 10.5, 9.6, 12.0 | 232 | 3.1 |
| The same with 80% written since, and the undo cuts | 41.3, 38.8, and one cut off at 45 | 224 | 7.8 |

| One run each | The undo, s | Its peak, MiB |
|---|---|---|
| 2 million rows, on twelve cores, after a restart | 4.4 | 227 |
| 20 million, in the same way | 54.7 | 240 |
| 6 million, 80% written since, with a preview, on a crowded machine | 314, of which the preview 267 | 244 |

So ten times the rows took 12.4 times as long, where the aim was twelve. Twenty million were not timed with most of them rewritten, or in transactions across ranges.

| Each change alone, for 2 million rows; one run each on twelve cores | Not rewritten | 80% rewritten |
|---|---|---|
| Tables on disk, with 40% of the plans' memory | 41.8 s, 253 MiB | 43.7 s, **349 MiB** |
| An eighth of it, smaller slices and batches, and no dormant chain sent | 8.3 s, 220 MiB | 25.1 s, 219 MiB |
| The ranges' pieces on disk too | | The reading afterwards took 8.4 s, against 3.7 |

In the first row a node cost 6 microseconds, nearly all for reading and writing a block of the index. A buffer of new slots would save only a third of that at 40 million nodes, so it was not built.
I had expected more memory for the tables to be quicker. It was slower, probably because the heap was then at its limit.

## What it cost

A plan that stays in memory makes the same requests, but reaches its tables through a list. These are of `BenchmarkIncident` with 100,000 bad invoices, on eight idle cores, as the median and the range of three runs in turn.

| ms | Before | After |
|---|---|---|
| The ledger's preview, with 2,400 exceptions | 107 (99–110) | 120 (113–129) |
| Its undo | 61 (51–63) | 51 (42–62) |
| The preview if each invoice builds on another, with over 62,000 | 277 (270–342) | 333 (296–367) |
| Staging those | 18 (17–21) | 26 (23–31) |
| Listing them | 1,167 (1,098–1,416) | 1,515 (1,271–1,541) |

So a small repair's planning takes 10 to 60 ms longer. That was not profiled.

## What still grows

- Five bits of memory for each node, and 250 bytes for each page. A node of 256 MiB has room for about 80 million nodes, and no plan may have more than 2 billion.
- The ledger of a key whose adds could fail to replay, or that came folded: 300 bytes each. That is [open](bugs/too-many-fragile-keys-refuse-an-undo.md).
- A range holds one key's chain whole. A split, a snapshot and a start each hold one range's pieces for a moment.
- **The file is read at random.** Where the kernel cannot cache it, each new node costs a read and a write of the disk: at 3,000 operations a second, eleven minutes for a million. That was not measured.
