# Dates that the timekeepers witness

This replaces the notes of [wall clocks](wall-clocks.md) and of the bugs that followed it.

**Problem.** A timestamp names a date only if cluster time was right when it was issued. Nodes acknowledged writes first and recorded their doubts afterwards: in provisional notes, final notes, shared notes and guesses, each with rules for restarts and full disks.
That took about 730 lines, and four known issues remained. Two gave wrong dates, one refused sound dates for good, and one spent the ballast. Each fix had added a state.

**Cause.** A minority could write. It could not tell whether its time or its wall clocks were wrong, and had nowhere safe to record the question.

| Option | Verdict |
|---|---|
| More rules for notes | The remaining cases could not be told from harmless ones by any disk or clock. |
| Refuse writes whenever the clocks disagree | A fault of the time service would stop the cluster until an operator came. |
| Let the keepers' wall clocks set the time | Four wrong clocks of 300 could put it a day ahead. |
| Keepers refuse a round while their clocks disagree, unless the epoch is undated, and an undated epoch is named together with its doubt | Built. |

Every acknowledged write is now either within a second of a quorum of wall clocks, or in a span that was on record before it. No node keeps a note.

**Wrong guesses.** The first three were in drafts of the design. Each is a planted fault of the model in `test/models/epochs`.

| Guess | What goes wrong |
|---|---|
| A doubt can run from the undated epoch's floor | If the time has leapt ahead, so has the floor, and the dates that it skipped are accepted. It begins at the last confirmation. |
| It can end when a dated epoch is named | Writes go on in the undated one until that is sealed, and every machine may be paused in between. It ends by readings from nodes that have the dated epoch open. |
| Checking the clocks once, before the acknowledgement, is enough | A write can be stamped by time that is behind, and the time be put right before the check. |
| A node's own copy of the doubts is enough | It may be cut off from a newer epoch. A recent date takes a round. |

**Among three nodes** there are no rounds to refuse. Each packet says whether its sender's wall clock disagrees, and a leader that hears so, or sees it of its own, makes real rounds.
The other option was to stall until the meta leader changed the epoch. That would have made one wrong clock stop writes for a moment, and for good while the meta range had no leader.

**What went with it.** Slews and steps no longer have to reach every node but one, since the order of writes rests on no clock. A step needs no record of its own, but [must wait for an undated epoch](bugs/step-leaves-no-doubt.md).

**Costs.**

- If most keepers' clocks go wrong while the meta range is down, writes wait.
- A step of every clock holds writes for 28 to 93 ms on 30 simulated nodes. A node looks at its clock every 250 ms, which bounds the wait in a small cluster.
- One wrong clock beside a dead node, of three, now leaves a doubt. Before, such dates were accepted, which was the wrong answer when the pair had been paused. `ebb clock attest` removes it.
- The clocks of machines that are off no longer count. If most of a cluster goes down one node at a time, the rest date their writes by their own clocks.

**Earlier releases.** The doubts in the meta range are the same record as before. A note left in a folder counts as a doubt until the node has put it on record. It then runs to the next confirmation, which for a node that stayed off is long after the upgrade.

## The finer rules, at `8fa4fda2`

An epoch is **dated** or **undated**. In a dated one, a write needs a majority of the timekeepers' wall clocks to be within a second of cluster time. A timekeeper with a wrong clock is replaced if another node is as well placed, or if there would otherwise be no such majority.
If half or more of the running nodes' clocks disagree, an undated epoch begins, after a pause of up to about a quarter of a second. If the meta range is down just then, writes wait for it.

With each undated epoch the cluster records a **doubt**: a span of cluster time in which dates are refused for good. It begins when most clocks last agreed, as a rule a few seconds earlier, and ends when most agree again.
Clocks that are set back show earlier dates, so it also reaches back by as much as most of them have been behind.
`ebb clock` lists the doubts. To name a moment inside one, find its timestamp with `ebb activity` or `ebb history`.

| While | These are also refused |
|---|---|
| Most wall clocks are over 5 s from cluster time | All dates and times of day |
| Most wall clocks are over a second from it | All ages, such as `-5m` |
| Too few timekeepers, or only half of the nodes, are in reach | Recent dates and ages, starting a few seconds before the meta range last heard most nodes' clocks. With only half of the nodes in reach, every age is refused if a clock disagrees, if the timekeepers are out of reach, or if the node that is asked has restarted since then. |
| Most nodes are out of reach | The same dates, and all ages |

A node that finds no clock wrong, and only cannot tell, refuses as unavailable. Every client then asks another, so a node that is cut off fails no call.

An age is measured by the wall clocks. So after a pause of every machine, it leaves the pause out until most wall clocks have been put right. If they are all stepped during a full stop, it counts the step as time that has passed.
