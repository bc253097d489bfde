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
