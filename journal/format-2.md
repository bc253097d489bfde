# Disk format 2 and the cluster version

**Problem.** Adds, whole repairs, freezes and the restart rule all store new things, and more will follow: a change feed, records of erasures, a key's creation time.
The first release had no way to add any of them safely. Reading `replica/apply.go` showed that it skipped a command that it did not know, and applied an unknown kind of write as a
deletion. Nodes never compared versions. So a cluster of two builds would have had replicas that differed, and no error.

## One format, with room in it

| Option | Why not, or why |
|---|---|
| Rewrite format 1 at the upgrade | 465 GB a node, and twice the disk meanwhile. |
| A new number for each feature | Each needs its own stored folders and its own path of upgrades. |
| Format 1's layout, plus flags, kinds of record and fields | Chosen. A folder opens as it is, and old versions are told apart by a missing flag. |

A version's flags became a uvarint, which is the same bytes for the four old ones. A creation time has its flag already. An erasure will be a new kind of record and a new command, and
a feed needs nothing stored. What makes those safe to add is the next two sections, not space set aside.

The stamp that matters is in `identity`, which every build reads before it touches anything. Had only the engine been stamped, the first release would have opened the Raft log, and
then advised emptying the folder. With the real binary it now says `identity has disk format 2, and this build of ebb reads format 1`.

## Stopping at the unknown

| Option | Why not, or why |
|---|---|
| A `default` in each switch | Catches a new command, but not a new field of an old one, such as an amount in a write. |
| Ask each decoded message for its unknown fields | By reflection it is slow, by hand it misses the next nested message, and neither sees enums. |
| Walk the bytes against a table made from the descriptors | Chosen. It took 225 ns for an entry of one write, on followers only, and covers messages not yet written. |

The replica saves its applied index as of the entry before, so the right build goes on from there. The price is that a retired field must stay `reserved`; `test/stored` fails if one does not.

Two faults found by reading are closed beside it. Raft refuses a change of members by logging an empty entry and returning no error, which would have put the leader's pipeline one entry
out of step. And after a failed `fdatasync` Linux keeps the pages but counts them clean, so a restart's sync wrote nothing. The log now writes its last frames again. `TestFramesOfAFailedSyncAreWrittenAgain`
models that cache, and lost an entry before. Pebble deletes tables on the word of its manifest's last edit as it opens, so that is written again too, though no test has shown the loss.

## The cluster version

It is a field of the settings, so it reaches founders, every node's saved policy and every replica with no new path. The meta leader raises it when all nodes are up and report a build that has the next one, in
a transaction that fails if the registry has gained a node. We considered recording each node's build in the registry, so that a dead node need not hold the version back. But a node that is down
may return with any build. For the step from 1 to 2 that caution buys nothing, since the first release cannot talk to this one, but it is the same rule as for every later step.

Both ends of each stream say their range of versions, clients too. The first release says nothing, and is refused with the one status that its client does not retry, so its command prints the reason at once.
No rolling upgrade has been run between real builds, since there is only one that has versions. The tests give nodes of this build other ranges.

## Compression

From a prototype on the engine alone, with invoices of 566 bytes and random ids:

| Codec | Tables, against the data | µs to write a value; to read a block | A running store: disk; µs a write |
|---|---|---|---|
| None | 1.06 | 0.9; 6 | 1.27; 33 |
| Snappy | 0.63 | 1.7; 21 | |
| **MinLZ** | 0.57 | 1.6; 17 | 0.71; 53 |
| Zstd 1 | 0.47 | 4.5; 43 | |
| Zstd 3 | 0.43 | 6.0; 41 | 0.55; 179 |
| MinLZ, and Zstd 3 in the last level | | | 0.56; 101 |

MinLZ gives most of the saving for about 0.05 cores a node at 800 writes a second. On random values, which gain nothing, `BenchmarkPlainMix` with 400,000 keys gave 5.8-6.4 µs a write against 5.2-5.7, and 8-12 µs a read
against 9-10 (three runs each, at once, on a busy machine). Each block names its codec, so Zstd for the last level needs no new format. It is not offered yet.

## The layout of format 4, at `8fa4fda2`

| File | What it holds |
|---|---|
| `identity`, `cluster` | Which node this is, and what it last heard of the cluster. Each is `ebb`, a zero byte, the format, a message and a CRC-32. |
| `epoch` | The latest `Epoch` of timekeepers that the node has heard of. The node refuses all earlier ones. The file is overwritten in place, so that a full disk can take it. It has two copies of 4 KiB, each a 16-bit length and the same framing, and the first whole one counts. |
| `vouched` | The time up to which dates are confirmed, as the start of a `Doubt`. It is framed like `identity`, and rewritten every 2 s. While the node cannot reach the timekeepers or a majority, it refuses dates from that time on. The `Doubt`'s end holds the edition of the file `cluster`, and this file is ignored if `cluster` is older. |
| `audit` | `AuditEntries` that the meta range may lack, framed like `identity`. Since cluster version 4. |
| `guessed`, `doubted` | A `Doubt` that release 0.3.0 had yet to put on record. The node records it, and removes the file. |
| `reserved`, `notices` | `reserved` names the `ebb init` that has claimed an empty node, and `notices` the nodes that an `ebb nodes lost` may have given up. Both are framed like `identity`. |
| `stopped` | A `CleanStop`, framed alike, written after a stopping node's last sync. It has the life, its last turn, the length of the log, the epoch and, for each replica, the holder, the term and the end of the log. A start uses it only if the folder still has all of that. |
| `refused` | Framed alike: the node as it answered at another address. It marks the folder as a copy, which does not start until the file is removed. |
| `store/raft` | The Raft log of all the ranges, and the highest life of each neighbour, framed as in `raftlog/format.go`. The name of the `.newest` file says which segment is the last. |
| `store/mislaid` | Only during an upgrade: the mislaid span deletes that the node has found and has yet to mend, as a hash and a `Mend`. |
| `store/backlog` | Entries kept for voters that are behind, in the format of `backlog/file.go`. Losing these files costs only snapshots. |
| `store/data` | Pebble, at `FormatValueSeparation`, with checksums, bloom filters and 16 KiB blocks compressed by MinLZ, or in the last level by Zstd if the node has `--zstd`. Values of 512 KiB or more are in blob files. Beside Pebble's files, `synced-manifest` says how much of the manifest was synced. |

| Key | Value |
|---|---|
| `00` `format` `00` | `2` |
| `00` `scrubbed` `00` | The id of the last erasure whose values are in none of the node's files. Since cluster version 4. |
| `00` `d` key `00` | A dead span that starts there, as in `mvcc/dead_set.go` |
| `00` `i` range id, part, time, key `00` | A summary, a body or the facts of a chunk of the index of changes, as in `mvcc/index_chunk.go` |
| `01` range id, name `00` | One of a range's records. The name starts with its kind: `r` descriptor, `a` applied index, `l` lock, `d` decision, `m` marker, `s` a marker's staged exceptions, `w` a staged fix, `x` span delete, `v` span deletes that a split has yet to move, `f` freeze, `e` erased spans, `p` pinned spans, `i` how far the index is whole, or `t` tombstone. From cluster version 4, a small lock or decision is inside the `a` record for its first second. |
| `02` key `00` timestamp `09` | A version of a key of the meta range |
| `03` key `00` timestamp `09` | A version of a user's key |
| `04` anchor `00` id, timestamp `19` | The receipt of an idempotency key, as in `mvcc/receipts.go`. From cluster version 6, the anchor of a caller's own key is `ff ff`, `receipt/` and the first 8 bytes of the key's SHA-256. Since cluster version 4. From version 5, such a transaction also leaves one at each key that it writes, as a trace for recoveries. |
| `05` key `00` job, plan `11` | A version that a fix has staged. Since cluster version 6. |
| `06` segment, part, values, key `00` | A posting of a secondary index, as in `mvcc/postings.go`. Each segment has a record under `00` `p`. Since cluster version 6. |

Range ids and timestamps are 8 bytes, big-endian, and a version's timestamp has its bits inverted. The last byte gives the length of the
timestamp part, so keys need no escaping. Entries sort by key and then newest first. A version's key does not name its range, so a
split moves no data. A group's lock lists each member's writes, and its decision each member's outcome, as in `api/commit.proto`.
From cluster version 5, a lock's encoding is cut into records of 1 MiB. Each but the first adds its number to the lock's name, as two big-endian bytes.
