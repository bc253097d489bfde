# Writes could outrun a snapshot again and again

**Found by** an independent model's reading of the journal, and then shown in the simulator.

**How it showed.** A follower was sent seven whole snapshots in a minute and never caught up.

**Cause.** A node has one log for all its ranges, and kept 1 to 2 GiB of it for a snapshot's receiver. If the sender logged more than that during one copy, the entries after the snapshot were gone.

**Fix.** The log is cut as usual, but the segments that a receiver needs are set aside. They are renamed as spares are, so a restart deletes them unread, and only the ranges being copied remember where their entries lie.
They go as the receiver advances. The longer log is gone.

| Option | Why not |
|---|---|
| Keep the whole log for as long as the disk has room | The index of every range's entries, and the time to restart, would have no bound. |
| Slow the node's writes | One slow link would then slow every range of a sound node. |
| Copy the range's entries forward, or into a file | The loop would copy up to a gigabyte, and gain nothing when that range is the busy one. |

**Tests.** `TestWritesOutrunASnapshot`, which now demands a single copy, and `TestHeldEntriesOutlastTheLogUntilReleaseOrARestart`. The log's model test holds groups at random.

On real processes a follower caught up in 162 s, over a link of 100 Mbit/s, with a range of 560 MB that took 8 MB/s.

**Cost.** During a copy the sender's disk holds all that the node logs. It gives up at half of its free space or at two reserves, or when the entries' index passes a sixteenth of `--memory`.
A link that is slower than the range's own writes can never catch up.
