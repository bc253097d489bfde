# Damage to the log's last sync passed for a torn write

**Found by** an independent model's reading of the journal, and shown by its test of the suspected bugs.

**How it showed.** Put a key, kill the node, flip one bit of the value in the Raft log, and start it. The node served the old value, said nothing and was "Healthy".
With three nodes it took damage on both holders, or on one if the operator then truthfully trusted it while the other was off.

**Cause.** Only a later frame could show that an earlier one had been synced. The last had none, for up to half a second on an idle node.

**Fix.** The `.newest` file, which was empty, is a mark that vouches for every write before it is acknowledged. For a large write it takes the synced position, in a second sync. A log that ends short of that is refused by name.
A write under 32 KiB is copied into it instead, and both files sync at once. A start replays whichever is whole. It has two slots, so a torn sync does not take what vouches for the one before.

| Option | Why not |
|---|---|
| An empty frame after each sync | It shares a sector with what it vouches for, so a lost sector or a file cut short takes both. |
| The position in the segment's header | That is a new format, and each sync would rewrite the sector that the whole file depends on. |
| Sync the mark only on a range's only voter | Our first fix. After a power cut, damage on every holder still lost the write, and so did damage on one that was then trusted. |
| Sync it only on leaders | A damaged follower that is trusted while its leader is off loses the write. |
| Always sync the position afterwards | Built, and right. But a disk that takes 450 ms to sync could then no longer lead: `TestSlowNodeLeadsWhereNobodyElseCan` failed for 17 seeds of 40, against none. |
| A checksum for each sector | A sector that has gone to zeros, or a file cut short, still looks like one that was never written. |
| Refuse every tail that is not zeros | A real torn write would then stop the node, and recycled files end in leftovers. |

The mark alone would refuse a copy of a running node's folder, which takes the segment a moment before the mark. So each write also ends in a **trailer** that the next overwrites. A file that
ends in its trailer is whole and merely older. To the released builds a trailer is a torn frame, and they ignore the mark's contents, so the format is unchanged.

The mark's renaming was not synced either, so after a power cut the loss of a new segment's whole file went unnoticed.

The trailer opened a hole of its own, which a test of every sector found. If the disk lost the write of a large sync's first block, that block still had the last trailer, and the log passed for an older one.
Such a file also has a trailer where the mark expects one, which no older copy has. It is now refused.

**What is left.** Damage to both the last write and the mark. They are separate files and share no block, so that takes two faults. A disk that drops every block of a synced write leaves exactly an older log, and counts as an old disk.

**Tests.** `TestDamageToTheLastSyncIsNotTakenForATornWrite` flips, cuts and zeroes at every byte, after a kill and after a power cut. `TestNoFaultInOneSectorLosesAWriteSilently` zeroes, reverts and cuts at each sector of both files. `TestDamageToTheLastSyncBeforeAPowerCut` has a small and a large write,
and `TestOneOfThreeVotersNoticesDamageAfterPowerLoss` a whole node. The first case passed 75 runs of 75, over its variants. Those kill processes, and do not cut the power.

**Cost.** Twice the fsyncs, and small writes go to disk twice. On a busy virtual disk, the median for 1 KB was 295 µs with one sync, 499 with two at once and 622 with two in a row.

The change moved the simulator's random draws, and `TestGroupsUnderCrashes` then found no moment to strike at. It waited 5 s for a message that comes about every 2 s, and so failed for 1 seed in 40 before and 5 after,
while transactions flowed as usual. It waits for up to a minute, and its checks are unchanged. The first case's variant with `trust` needed a copy that does not trust a node which has refused to start.
