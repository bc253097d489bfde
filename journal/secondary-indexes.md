# Secondary indexes

**The problem.** A small billing service needed more lines for its own index entries than for its work. Those entries also broke the main job: a plain rewind of the invoices alone left 9,292 of them wrong.
A lookup had to equal a scan at any time in the window, after any repair, and without a line in the commit path.

## Global entries, or local postings

A model tried both. Entries that a transaction writes as keys go wrong under a plain rewind of some rows, and under any rewind across an online build, whose entries are in other transactions.
So each node posts the versions that it stores, and a lookup reads each posting's row to see whether it still matches. A marker only ever brings back a stored value, so postings need not know of it.
The model also refuted posting only the latest versions, and removing a posting on a write. The price is that a lookup asks every range in its spans.

The model's one exception is a sum that a filtered rewind makes of adds. It proposed indexing only objects. Instead, a bare number in an index that can tell numbers apart leaves a flag, and a page that meets both the flag and a marker scans.

## Where postings lie

| Order | Verdict |
|---|---|
| Value, then key, for the whole node | Not built. A range of values would step over every other range's postings, so a lookup would slow with the node's data. |
| Under the range's id | Not built. A split would have to move them, or leave both halves without. It also needs the replica's help. |
| **In segments, which the engine keeps by span** | Built. After a split one segment serves both halves until each has its own. The core gained no logic. |

Postings are added where a batch commits, under the lock that dead spans already take. That one place sees writes, settling, staged fixes, small snapshots and restores. Only ingested tables pass by, so those drop the segment.
Building a new segment beside the old is the one cure for a split, a snapshot, a purge and garbage. A sweep for garbage would have raced with writes that post the same value again.

## Stale postings

Every invoice is open for a while, so nearly all postings under "open" are stale, and collection keeps them for the whole window. I first planned only to rebuild a segment once lookups had wasted as much as that costs.
At 100 lookups and 100 payments a second in a range of a million, that works out at a rebuild every 7 s. So a posting that a lookup finds stale is moved to a past part, with the time from which it is stale, and a lookup of the present skips that part.
A write cannot do that, since it does not read what it replaces.

## Being exactly a scan

- I began with "a row that lacks a column is unjudged". But a scan for `status == "open"` lists a row without `due`. So each column has its own error cell, which sorts first, and a lookup with a limit still meets those rows.
- A filter cannot judge `"7" == 7`. To count such rows without a scan, a string that spells a number has a second posting. Money in strings so costs two.
- A page that ran out of work first ended at its last posting. That could be another tenant's value, an erased one, or one from a past that the caller may not read. A page now ends only at a row that it has read, and otherwise scans, which makes progress by key.
- A tenant's few keys among a range's many are quicker to scan than to find. A page tries each way in turn, with eight times the work in each round.

## The purge

The test of scrubbing found the erased value in Pebble's manifest, which lists every table's first and last key. Names of keys were known to stay there, but a posting's key holds values.
Pebble has no call that starts a new manifest. So its limit is now 4 MiB, and a scrub pads the manifest past that and makes edits until Pebble starts another. A node that has never had an index skips this.

The low limit does not make a deep node rewrite its manifest at every flush. Pebble 2.1.7 also waits until the edits have named more tables than it has, or had at the last rewrite (`record.RotationHelper`).
With 3,000 tables and a manifest of 5.0 MB, 200 flushes caused no rewrite. But a scrub must meet that same rule. 
| How a scrub names enough tables | With 3,000 tables |
|---|---|
| Flush and compact one key of padding, once a second so as not to crowd level 0. Replaced. | 769 and 911 rounds, which is 13 and 15 minutes |
| Cut each flush into many tables | Not built. Each table's sync would hold up the users' part of that flush. |
| **Ingest 32 tiny tables at a time, each set in place of the last** | 55 to 57 ingestions in 1.9 to 2.8 s, with no flush. A write beside them waited 15 ms at most. Three scrubs, on a crowded machine. |

## The billing service, converted

The service that showed the problem is now [an example](../clients/python/examples/billing.py). Nothing in Ebb or its Python client had to change for it.

| | Before | After |
|---|---|---|
| Transactions with retry, index entries and expiry | 57 lines, 55 statements | None. A function of one statement parses JSON, and three commands declare indexes. |
| The service and its nightly job | 68 lines, 65 statements | 90 lines, 74 statements, with types, comments and lines of 120 columns |
| From PostgreSQL | 11 lines of SQL, which also made the index entries | Five imports, four of them with `--key` |

Lines are those that are not blank. Ebb has no expiry, so the nightly job finds old logins by an index. A payment's own row is what makes its request apply once.

It ran once on three nodes, with 200,000 invoices from PostgreSQL 15 and six threads of traffic that met no error. An audit in DuckDB checked eleven rules of the books after each step, and compared four lookups with the export of the same moment.

| Step | Damage | Repair | The audit then |
|---|---|---|---|
| Traffic, and the nightly job beside it | | | Clean |
| A migration blanks a field | 200,000 invoices | `ebb fix --revert --field address` | Clean |
| A tenant is deleted, which its declared counter survives | 5,952 keys | A rewind by tag, within the window | Clean |
| A deploy computes the wrong tax | 652 invoices, 637 balances | The draft of the recovery guide, as it stands there | Clean |

No lookup differed in any of the nine audits, of which one was under the preview of a rewind of the invoices alone.

## Figures

[The record](figures-and-targets.md#secondary-indexes) has the table. The rest is here.

| In the engine alone, three runs | µs of processor time, with compactions |
|---|---|
| A write without an index; with one | 7.5–7.8; 12.8–17.9 |
| Building, for each version | 3.2–3.6 |
| A get of a random key; a lookup of 20 such rows | 10.0–10.7; 190–222 |

The target for 20 rows is three times a get. Among a million it was 2.5, 2.7 and **3.3**, and among ten million 2.1, 2.0 and 2.5. In milliseconds the second is a fifth slower, on twelve nodes whose gets are half as slow again.
A lookup costs what gets of its rows do. Only an index that holds the rows could beat that.

| A put's CPU with one index, in three runs | ÷ release 0.5.0's (target 1.25) | ÷ this build's with none | With none ÷ 0.5.0's (target 1) |
|---|---|---|---|
| Alone | 0.84, 0.87, 1.10 | 1.01, 1.05, 1.09 | 0.84, 0.83, 1.01 |
| In a batch of 100 | 1.05, 1.20, **1.32** | 1.30, 1.23, 1.36 | 0.81, 0.98, 0.97 |

The first of those runs of 0.5.0 was slow, so take batches to be at the target's edge. Nothing in the code changed between these figures and my earlier 1.5 to 2.0.
That measure took five seconds, which is about one flush, and ran both halves in one cluster. On another host, with 1.2 million rows, it gave 1.24 to 1.32, and I have not traced the difference.
Each half now has a new cluster and twelve seconds.

In a node's profile a posting takes 2.6 µs in the memtable, 1.6 µs to parse the row, and 0.9 µs in flushes. What stands in the way is that one random insertion for each write.

| Option | Verdict |
|---|---|
| Sort a batch's postings | Not built. Pebble's skip list searches from the top again unless a key follows the last directly. |
| Stop parsing at the indexed field | Wrong. A row that is not JSON further on needs the posting of an error. |
| Post late, in sorted runs, with the index of changes covering the tail | Not built. It could save about a third of a posting's cost, and every lookup would have a second way to miss a row. |

My first measure of lone puts ran those without the index just after dropping it, and they came out dearer: 395 to 490 µs against 292 to 396. I take that for the compactions which reclaimed the index.

| Traffic that it handles badly | Result |
|---|---|
| One value in all of a million rows, limit 20 | 0.48–0.58 ms |
| The same value, among 20 adjacent keys | 0.72–0.87 ms |
| All but 20 of those postings stale at once | 5.0–6.1 s for the first lookup, which gives up and scans. After 12–14 s the segment has been built again, and it takes 0.55–0.63 ms. |
| 80,000 ranges on six nodes, one run on a crowded machine | Built in 9 s. A lookup in all of them takes 0.4 s, and a scan 2.1 s. |

Only the replica that is asked tidies. So a new leader may begin with the slow first lookup.

## Wrong guesses

- I started the building task on every node. One more task changed every seed's schedule, and tipped a test of a distant node. A node now starts it with its first index.
- A build's batches had 4,096 postings. Pebble makes batches visible in order, so each could hold up the node's own for several milliseconds. They now have 256. A get's p99 had been 2.1 to 2.4 times the calm's. On another host it is now 1.6 to 1.9, and an update's 1.1 to 1.4, where the target is 2. The two sizes were not timed in turn.
- Tidying first passed over any key with a staged version. In the simulator such postings stayed stale for as long as the test waited, so it now reads what was staged.
