# Markers, or copying old values forward

A rewind must give millions of keys a new version at one timestamp. It can write those versions while the spans are locked, or
store one marker and let readers work the versions out. Settling is the first method run later, so one benchmark measures both
(`BenchmarkRewind` in `internal/query`; one engine, no Raft; three runs on a busy machine; processor time unless it says seconds).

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
