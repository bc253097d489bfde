# An address says nothing final

This supersedes "Lost disks" in [membership](membership.md).

**Problem.** A new node at a registered address used to make the old one `lost`, which is final. A machine that boots before its volume is mounted is such a node.
When two of five did so, and then got their folders back, 3 ranges of 10 never returned, and the log advised emptying the good folders.

| Option | Outcome |
|---|---|
| Refuse to join at a registered address | Not built. Replacing a disk would need an operator before any rebuilding, and addresses are reused all the time in a cloud. |
| Let `lost` be undone | Not built. Its meaning is that nobody need think of the disk again. |
| Join, and treat the old node as any silent one | Right, but a replaced disk would wait five minutes for its rebuild. |
| **Join, and rebuild the old node's replicas at once** | Chosen. Rebuilding is harmless, and the old node stays a member until an operator says otherwise. |

Status names the old node only while some range counts on it. So a script that replaces a disk and waits for `ebb status --check` works as before.

**Stand-ins.** The nodes on those empty folders vanish when the volumes are mounted, and they vanish together. If the balancer has put two replicas of a range on them,
mending the mistake loses that range. So while ranges still count on their predecessors, only the stand-ins of one zone take replicas, or without zones only the first.

**Two addresses under one revision.** Nodes gossip their addresses with a revision, so that they can find each other without the meta range. The first storms that swapped
addresses stalled in 5 seeds of 600. A node had announced a move, crashed before saving it, and announced another under the same revision, which everyone ignored.
An old disk does the same. A node now saves a move before it announces it, takes the wall clock's seconds as the revision if they are higher, and claims its address again if it hears of a tie.
A random step would have made ties rare too, but half of all second claims would then have lost to the first.

## The finer rules, at `8fa4fda2`

`ebb nodes lost 3` says that node 3 will never return. It asks you to confirm, and goes ahead only if all of these hold:

- Node 3 does not answer.
- Every range has a majority among the other nodes that answer, and any range that has no leader lacks only one replica. If not, start or trust nodes first. If their disks are gone too, see Recovering lost ranges.
- Most nodes are up, if node 3 still has replicas.
- The cluster is not a cluster of one that waits after a restart. Trust that first.

At a terminal, the command then offers to trust each node that waits for node 3. With `--yes` it trusts nobody.
If it ends with "outcome unknown", run it again. Until you do, the same command for any other node counts node 3 as lost.
