# Markers, or copying old values forward

A filter no longer decides key by key: [whole transactions](whole-transactions.md) has what replaced that. The rest stands.

A rewind must give millions of keys a new version at one timestamp. It can write those versions while the spans are locked, or
store one marker and let readers work the versions out. We built both, and kept markers.

## On a running cluster

Commit `e4c9b24` is the copying rival, and the next commit removes it. We made it as strong as we could. No value passes through Raft: each replica copies from its own history.
A node copies the ranges that it leads first, without resting or yielding, and each range reopens as soon as its leader has finished. The simulator's tests passed with it.

The `aftermath` scenario damages a million invoices in 30 ranges, and rewinds them under the billing mix at 20,000 operations a second, on three nodes of two cores.
Three runs of each, in turn, with every answer checked. The host was taking processor time away during the third run of markers and the last two of copying.

| | Markers | Copying |
|---|---|---|
| The rewind, until every range serves again, ms | 18, 24, 53 | 513, 595, 1,291 |
| Longest stall inside the spans, ms | 12, 15, 33 | 487, 569, 1,303 |
| p99 outside them meanwhile, ms | 10, 11, 77 | 221, 219, 889 |
| Read p50 before, ms | 0.37, 0.38, 1.3 | 0.40, 0.38, 0.87 |
| Read p50 in the second second after, ms | 0.66, 0.56, 3.3 | 1.3, 8.3, 4.0 |
| Read p99 then, ms | 7.3, 5.5, 22 | 12, 42, 23 |
| Scan before, million rows/s | 2.6, 1.9, 1.5 | 2.2, 2.6, 1.5 |
| Scan 2 s after, million rows/s | 1.1, 1.9, 0.9 | 1.7, 0.7, 0.7 |
| Until every replica has the versions, s | 13, 13, 22 | 2.9, 4.8, 5.2 |
| Disk added by the end of the rewind, MiB a node | 0, 0, 1 | 75, 64, 117 |
| Disk added once every replica has the versions | 283, 279, 190 | 271, 272, 211 |

Copying stalls the spans about forty times as long. That grows with the keys that a node leads, so three million invoices would miss the targets of 250 ms and 100 ms several times over.
Requests outside the spans suffer too, since they share the node with the copy; we did not look for other causes.

We expected copying to win on reads afterwards, and it did not. Its followers are still copying at full speed, and the engine is compacting, when the spans reopen. What it does win is
being finished: in 3 to 5 s, against 13 or more for settling at its gentle pace, and about a minute since that has become gentler (`giving-way.md`). The disk ends the same.

## In the engine alone

Settling is the first method run later, so one benchmark measures both
(`BenchmarkRewind` in `internal/storage/query`; one engine, no Raft; three runs on a busy machine; processor time unless it says seconds).

| | One rewind of 1,000,000 keys | Ten stacked rewinds of the same 100,000 keys |
|---|---|---|
| Storing a marker | 29-43 µs | 27-38 µs each |
| Copying instead | 1.2-1.4 s | 0.43-0.47 s each |
| Point read: before; under markers; after copying | 17-19; 15-17; 33-36 µs | 15-16; 21-23; 12-20 µs |
| Scanned row: before; under markers; after copying | 0.72-0.88; 0.52-0.64; 1.1-1.4 µs | 0.78-1.0; 3.1-3.7; 0.76-1.3 µs |
| Disk: under markers; after copying | 586; 876 MB | 324; 612 MB |

Copying would hold the lock for over a second for each million keys on a node, before any replication. One marker costs a reader nothing that we could
measure: the old version is the iterator's next step. Reads were slower after copying in the first column, probably because the copies push the data past
the 600 MiB cache. Ten markers make a scan four times as slow, which is why markers are settled at all. They defer the disk cost; they do not avoid it.

## Long chains go first

A range refuses a rewind while it has 16 unsettled markers. Timing every command at two sizes showed that 200 rewinds of one key took 25 times as long as 20 did, and no other step grew much faster than its input.
The jobs' setbacks named the range. Settling served ranges in the order of their first marker, so after a wide rewind the range with the long chain waited for all those ahead of it, at the resting pace.
That is just when support rewinds conflicts one by one. A range with four markers now goes first: twenty such rewinds after one of a million keys went from 2.4-2.6 s to 0.9-1.4 s (three runs each, in turn, on a busy machine). The 25 fell to 13.

## What is memoised

An undo reads the key as it was before the undo and as it was before the rewind, and both may lead to older markers, so plain recursion is exponential in a
stack of undos. For each marker we keep the key's version *as of that marker*, whether or not the marker changed it. Keeping only "the version it
made, if any" would leave a search through the older markers at each level. A key last written at or below every marker's T skips the markers with one comparison.

A logical version is two timestamps: its own, and that of the stored version with its value. Nothing is copied while markers are resolved, and a filter
reads only tags.

## One pass for everything

Scans, diffs, plans, activity, span conditions, settling and collection all want "the keys with a logical version in (a, b]". They share one cursor, so markers are
applied in one place. The time filter cannot serve as that cursor's iterator, for two reasons. The version before the window is needed, and the filter hides it. And a
skipped block may hold the deletion of an entry that shows through from another. So a second, filtered iterator only scouts for the next key worth a look, once
misses have outnumbered hits for a while. A marker's versions are in no block, so the scout widens its window back to the T of each marker inside it.

For 1% of keys, scattered, a diff costs about half a scan, both at once (270-310 ms against 530-630) and after two million later writes (700-820 against 1,470-1,560). We had expected far
better when fresh. But with about 55 rows a block, the old values of 1% of the keys lie in half of all blocks. For the old window the filter has little left to skip; the saving there is in values not fetched and rows not packed.

## The threshold and deletions

Replicas collect at different times, so a deletion at or below the threshold must read as "never written" on all of them. That is applied only to the final answer. A marker
must still see such a deletion, since it decides whether the key was written after T; and it can, since collection waits at T.

## How we know

`TestMarkersEqualTheEagerMeaning` runs two engines against a model that applies each rewind at once and collects nothing. The engines settle, collect, split and exchange
snapshots at their own pace, with steps that may be applied late or dropped. Every page kind is compared after every step, and at the end the stored bytes must be exactly those still needed.

It passed on its first run, so we doubted it. Seven mistakes of a careless caller are now a test of their own. We also made twenty one-line mutations of the code, such as off-by-one
bounds in the time filter, an unwidened scout, and deleting a tombstone first. Its default 40 seeds caught nineteen. The other, a snapshot that does not clear the old data, is the subject of
`TestSnapshotReplacesAReplicaDurably`.

## The finer rules, at `8fa4fda2`

A write is **on** while it is in force, and **off** once a rewind has taken it back. A key's value is what its writes that are on give, when they are replayed in order.
A rewind to T that commits at R switches some writes on or off, and gives each of their keys a version at R, tagged `rewind:ID`. Each range stores only a **marker**: its spans, R, T and the rule. A plain rewind puts every write back as it was at T.
If a rewind lists over 100,000 keys, its marker has only a few wide spans. It then covers only the keys that are listed in its staged pieces, which are packed as `keys.List` describes.

To read a key, a node takes the newest stored version and looks for a later marker. For a plain rewind's marker it reads the key as of T, so m such markers take at most 2m+1 seeks.
For a filtered rewind or an undo it replays the key's **chain**: its writes since T, or since the lowest T of the earlier rewinds among them. The marker's **exceptions** name the transactions that
are kept or discarded, each by 64 bits of a hash of its timestamp and request, and from cluster version 3 by 32 bits of the timestamp too.
A busy key would take too long to replay. So if a key has over 256 writes since T and the rewind may switch any, the exceptions hold its new value. Any other key with so many writes is untouched, and no reader replays more than 256.

Each replica **settles** its markers in the background, oldest first. While the disk has room and requests can spare the time, a node settles one replica for each core and each 128 MiB of memory, up to eight. It stores the versions at R, each with the writes that it switched, and drops the marker.
No answer changes, so replicas do not coordinate.

Suppose that a bad deploy deletes a key, and a good transaction then deletes its whole prefix. That writes no version of the key, yet a repair must not revive it. So a span delete is also recorded once in each range.
The checksums of those pieces add up to the one in its transaction's versions, so a plan can tell whether it has seen them all. Where a rewind of many keys cuts such records into parts, the parts share one copy of the rewind's keys, as in `mvcc/span_parts.go`.

A split moves these records in steps, at about 100,000 a second. Both halves serve meanwhile, but their repairs, previews, snapshots, collection and further splits wait.
