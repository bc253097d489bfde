# Damage to the log's last sync passed for a torn write

**Found by** an independent model's reading of the journal, and shown by its test of the suspected bugs.

**How it showed.** Put a key, kill the node, flip one bit of the value in the Raft log, and start it. The node served the old value, said nothing and was "Healthy".
With three nodes it took damage on both holders, or on one if the operator then truthfully trusted it while the other was off.

**Cause.** Only a later frame could show that an earlier one had been synced. The last had none, for up to half a second on an idle node.

**Fix.** The `.newest` file, which was empty, holds the synced position. It is written after each sync and before any acknowledgement. A log that ends short of it is refused by name.
A range's only voter also syncs that file, since no other disk has the write.

| Option | Why not |
|---|---|
| An empty frame after each sync | It shares a sector with what it vouches for, so a lost sector or a file cut short takes both. |
| The position in the segment's header | That is a new format, and each sync would rewrite the sector that the whole file depends on. |
| Sync the mark on every node | Two fsyncs in a row for every write. A replica that lost its last sync is an old disk, and after a crash it already asks the other voters what it may have forgotten. |
| Refuse every tail that is not zeros | A real torn write would then stop the node, and recycled files end in leftovers. |

The mark alone would refuse a copy of a running node's folder, which takes the segment a moment before the mark. So each write also ends in a **trailer** that the next overwrites. A file that
ends in its trailer is whole and merely older. To the released builds a trailer is a torn frame, and they ignore the mark's contents, so the format is unchanged.

**What is left.** The power must fail, and the last sync before it be damaged, on every node that held the write, or on one that is then trusted while the other is off.

**Tests.** `TestDamageToTheLastSyncIsNotTakenForATornWrite` flips, cuts and zeroes at every byte. `TestOnlyVoterNoticesDamageAfterPowerLoss` does it in the simulator.

**Cost.** Two small writes to the kernel's cache for each sync. In a cluster of one node, a second fsync for each write.

The change moved the simulator's random draws, and `TestGroupsUnderCrashes` then found no moment to strike at. It waited 5 s for a message that comes about every 2 s, and so failed for 1 seed in 40 before and 5 after,
while transactions flowed as usual. It waits for up to a minute, and its checks are unchanged. The first case's variant with `trust` needed a copy that does not trust a node which has refused to start.
