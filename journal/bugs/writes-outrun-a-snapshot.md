# Writes can outrun a snapshot again and again (open)

**Found by** an independent model's reading of the journal, and then shown in the simulator.

**How it shows.** A follower was sent seven whole snapshots in a minute and never caught up. It does once the writes slow down or the link speeds up. Status names the range meanwhile.

**Cause.** A node has one log for all its ranges, and keeps 1 to 2 GiB of it for a snapshot's receiver. If the sender logs more than that during one copy, the entries after the snapshot are gone.
For a range of 512 MiB, that takes writes at over twice the copy's rate.

| Option | Why it was not built |
|---|---|
| Keep the log for as long as the disk has room | What the node holds in memory of its log, and its time to restart, would have no bound. |
| Slow the node's writes | One slow link would then slow every range of a sound node. |
| Copy the range's entries out of the shared log | The right cure, and a new stored form. None of the three was tried. |

**Test.** `TestWritesOutrunASnapshot` is expected to fail.
