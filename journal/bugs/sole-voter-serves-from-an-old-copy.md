# A copy from when a range had one voter served alone

**Found by** independent models' tests of suspected bugs and of the operator's tools.

**How it showed.** A folder from a cluster of one, or from one that was still growing, was restored. Started first after a full stop, or behind a partition, it gave stale reads and acknowledged writes that were then lost.

**Cause.** A sole voter did without any node that stayed silent for a second, so that a node which died while joining would not stop it. And it never looked at `--join`.

**Fix.** It waits for every node that it knows of, and until every address in `--join` is a known node's or has answered as no member. `ebb nodes trust` ends the wait.
`TestOnlyVoterRestartsBesideADeadNode` demanded the old rule, so it now has the operator give that word.

**A copy that names no other node,** started with no `--join` and out of the others' reach, is byte for byte a cluster of one that has restarted. I first took that for the end of it.
But the file system knows more than the bytes. The first node keeps a file, `seal`, that holds its own time of creation, and replaces it when the cluster grows (`node/seal.go`).
`cp`, `tar` and `rsync` cannot keep that time. A sole voter whose seal is broken waits until it hears of other nodes, or is trusted.

| Option | Why not |
|---|---|
| The inode's number | It is soon used again, and some file systems give another after each mount. A plain restart would then wait. |
| The time of the last change | `chown` and `chmod` move it, and container platforms run those at each start. |
| The device's number, or the machine's id | Both change at a plain restart of a container, and neither at a snapshot's return. |
| A note outside the folder | A container has no other place that lasts, so a missing note would have to count as sound. A snapshot of the machine takes the note back too. |
| Ask only at a new address | It misses the partition, and stops a container that has restarted. |
| Every cluster of one waits, or needs a flag | Each would stop at its upgrade. A flag is restored with the folder. |

**What the seal could not fix.** A snapshot of the disk or the machine keeps the times too. So does an original that was left behind while its copy was trusted and grew. All that such a node can read is what it
would read after a restart, and it hears nobody, so either both serve or neither does. The same holds for a copy that an earlier release wrote, which has no seal, and where the system gives no time of creation, as on macOS and some network file systems.
Such a copy is at least [rebuilt](sole-voter-stays-different.md).

**Second fix.** The seal and the searches are gone. A sole voter waits for `ebb nodes trust` at every start, unless its cluster is [marked as a single node](../clusters-of-one.md) and so can never grow.

**Tests.** `TestCopyFromOneNodeWaitsOutOfReach`, which was the expected failure, those in `node/sole_test.go` and, on real processes, `TestClusterOfOneWaitsUntilItIsMarked`.
