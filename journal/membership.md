# Founding, joining and leaving

*"Lost disks" below is superseded by [addresses](addresses.md) and [the restart rule](restart-rule.md).*

**Problem.** `ebb init` touches up to a thousand disks and can die after any of them. Running it again must finish the
job. It must never hand a wiped node its first replicas a second time, and never start a second cluster beside the first.

**Options.** A plan file on the node that leads the work ties the repeat to that node and its disk. Starting with one
node and letting the rest join needs no plan, but then places 240,000 replicas by snapshot. Neither was built.

**What is built.** The plan is a pure function of the founders and the split keys, and the cluster's id is a hash of their
tokens and those keys. Any founder can work the plan out again and see that it is the same. A wiped founder has a new
token, so it no longer fits. The registry is written last, and joining needs the registry, so a founder that is still
empty cannot join by mistake and miss its replicas. In the simulator, 1,000 nodes with 80,000 ranges serve 2.0 s of
virtual time after init begins; that figure leaves out CPU and disk.

Init refuses if any address in `--join` is silent. Skipping it would be friendlier, but a wiped node whose peers are down
looks exactly like that.

**A lost answer.** At 1,014 nodes the node that led the work was too busy to answer pings, and `ebb init` gave up on a cluster that lacked two founders.
The client now asks again, and only that node, since another's `--join` may name other founders. Three things had to change for that to work.

- The work goes on after its caller has gone, so each repeat would have added a thousand calls to a node that was already too busy. Tries now take turns.
- A repeat that finds the cluster running must succeed if the lost try started it, and fail if it was there before. Comparing the plan's hash cannot tell these apart,
  and a note in the node's memory dies with it. So a call has a random number, and the transaction that writes the registry records it.
- The node gave each founder 10 s. Once one founder has its replicas nothing is gained by stopping, so it now keeps trying for as long as the caller waits.

**Lost disks.** A new token at a registered address declares the old node lost. That makes a mistyped `--advertise`
dangerous, so the meta leader first calls the address and checks that the newcomer is who answers. The same rule must work
without the meta range, whose own replicas may be waiting for the lost node's word. So each node also probes its silent
neighbours, and excuses one for as long as another disk answers there. Inviting that empty node in was considered and
dropped: a cluster would swallow any unrelated node that reused a port.

**Addresses.** If every node returns at a new address, the registry that would say so cannot elect a leader. Each entry
therefore has a revision, and nodes that cannot report swap the entries that have moved or gone with a few others.
The same exchange carries `ebb nodes lost` while the meta range is down.

**What the tests found.** Growing from 3 nodes to 12 and decommissioning the first 7 stranded an idle client: every node that
it knew answered "removed, serves nothing". A node that is removed while it runs now still names the nodes that remain. The first
fix answered only clients that knew the cluster's id, and the same test later stranded one that had only ever asked for status.
An empty node whose `--join` names only removed nodes was stranded in the same way, and logged advice that was meant for them. After 10 s it now asks
them for members too. If they have stopped or restarted, it tells its log and any client which addresses have left and which are silent.

Another test restarted a node, saw a clean status, killed a second node, and stalled every range. The status had come from the
first node's previous life, whose last report was under 3 s old, and its replicas had not yet heard from their witnesses. That is
exactly an operator's rolling restart. A node now reports "starting" until each replica has had a leader, and is not ready before. Up to
32 nodes, status asks for fresh reports. The first fix still failed, because a node that was waiting out its restart did not answer in
time and its old report stood; such a node is now named.
