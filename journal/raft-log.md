# The Raft log: plain files, not Pebble

**Problem.** A node has up to 3,000 Raft groups, and its log is its only write-ahead log. Every write passes through it
three times, once on each replica. One fsync has to cover all groups, and an idle group must cost nothing.

## Both sides, measured

The rival kept the same log in a Pebble of its own: a key for each entry and hard state, 64 MiB memtables, no
compression, range deletions to truncate, and the same buffer swap between the loop and the syncing task. It is
`internal/storage/raftlog/rival_test.go` in commit `f011993`, and `51f2ca8` removed it. It had only the write path.

1,000 groups, 320-byte entries at a fixed rate, 64 MiB kept, `GOMAXPROCS=2`, ext4. Three runs of 8 s each, in turn:
`go test ./internal/storage/raftlog -run - -bench Steady -benchtime 8s -cpu 2`. Process CPU in µs for each entry, lowest to highest:

| Entries/s | Pre-written files | Appended files | Pebble |
|---|---|---|---|
| 2,000 | 118-138 | 157-175 | 131-184 |
| 20,000 | 13-16 | 16-20 | 17-27 |
| 200,000 | 2.1-2.2 | 2.7-3.0 | 9.4-10.3 |
| p99 in ms at 200,000 | 2-31 | 51-186 | 157-9,964 |

The VM was shared and busy (load average 13 to 44 on 32 cores), so trust the CPU figures more than the waits. At the two
lower rates the waits followed the other users of the disk: the medians of one case ran from 0.5 to 4.6 ms.

At low rates the cost is the sync and its wake-ups, and the choice hardly matters. At high rates Pebble pays to sort and
rewrite entries that are nearly never read. Files took less CPU at every rate in each run. They cost about 1,100 lines.

The loop itself pays about 230 ns for an entry, with no allocation but the index's growth. Opening 256 MiB takes 0.3-0.4 s.

**A scare.** At 2,000 a second the pre-written files had a median wait of 3-8 ms against 0.4-0.6 for appended ones, in
all three runs, and were charged 12-21 KB of disk writes for each entry. A small script that took turns between the
variants sync by sync, so that they shared the noise, showed the waits were not the design's: pre-written was about 20%
faster (1.2 against 1.6 ms, then 1.6 against 1.9). The bytes were the kernel's accounting. It caches one write of 256 KiB
of zeros in large folios, and each later 1.5 KB write was charged 84 KB. With zeros written 16 KiB at a time it is 9 KB.

## Torn or damaged?

Stopping at the first bad checksum silently forgets acknowledged entries if the disk has rotted. Refusing whenever
something valid follows a bad frame is wrong too: the blocks of one unsynced write reach the disk in any order. So each
frame names the position up to which the log was synced when it was written. A bad frame is damage only if a later one
vouches for it. Headers are checksummed with a random salt for each file, so neither a recycled file's leftovers nor a
user's value can vouch.

- A segment gets its name after its header is synced. Otherwise a damaged header would look like a file never begun.
- `Close` writes an empty frame to vouch for the last one. **After a crash, damage to the last sync still looks like a
  torn write**, and a missing last file like an older log. Neither can be told from inside one disk; a restarted replica
  checks with the other voters.
- `Open` syncs what it read. A killed process leaves readable bytes that a power cut could still take.

## No checkpoints

Each record carries its group's member, hard state and previous entry: about ten bytes. Replay can then start at any
segment, with one rule: if the previous entry is unknown, restart there. That rule also covers snapshots. Dropping a
segment rewrites only the groups with no later record, and entries that are not yet flushed.

`Reclaim` refuses to copy more than half of what it frees. Without that, a node that is slow to flush would copy its whole
log onto its own end at each call. Half was still enough to [cost an election](large-entries.md#did-large-writes-cause-elections), so it first looks for a cut that copies under half a segment.

## How it is checked

A model test crashes at random disk operations, keeps a random share of unsynced blocks, and demands exactly the state of
some seal since the last sync. Seven bugs were put in on purpose. It caught six: no fsync, no salt, no folder sync, a lost
ceiling, a lost idle group, and a torn tail called damage. It missed the lack of a sync in `Open`, because a cloned disk
is wholly synced; that has its own test now. Another test flips a bit in every byte of a closed log.
