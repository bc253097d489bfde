# Doing without a lost voter

*Superseded by [the restart rule](restart-rule.md), which excuses nobody.*

**Problem.** A restarted replica [needs the word](old-disks.md) of both other voters. If one is lost, it has to be excused, or the range would wait for ever.
That is safe if the lost node still belongs to the range, since the range has then used up its one lost disk and the restarted one must be sound.
It is not safe if the range has already replaced that node. An old disk still names it, and the one witness left may be as far behind. The two then elect a leader that lacks writes.

## Three patches, and why they were not enough

[Review](bugs-found-by-review.md) found three forms of this, and each got a rule. The meta range recorded when a lost node had left *every* range, and a membership with such a node was out of date.
That word travelled between peers too, and a recall started again if it came late. We wrote down as an assumption that an old disk can reach the meta range.

That assumption was false. Reading the rule again, we saw that "has left every range" says nothing in the minutes during which a lost node's other ranges are still being rebuilt.
A script with both stale nodes in touch with the meta range gave a stale read on 8 seeds of 8 (`TestOldDiskWhileALostNodeIsStillBeingRebuilt`). We had also believed that it takes two moves. One is enough,
if the witness missed it: `TestOldDiskWhileOnlyANewcomerKnowsOfAMove` failed on 8 of 8, with a stale read or a range that never recovered. Each patch had asked *who is likely to know*, and none had asked who must.

## Options

| Option | Outcome |
|---|---|
| Ask the meta leader's directory | Not built. It is a hint in memory, a new leader may not have heard of the move, and it cannot serve the meta range. |
| Record every removal durably in the meta range | Not built. Moves would wait for it, and again it cannot serve itself. |
| Ask all nodes but one | Unsafe. In the second script, one node alone knows. |
| Excuse only on an operator's command | Not built. The operator would be right that the node is lost, and the result the same. |
| **Ask every node that is not lost** | Chosen (`consensus/canvass.go`). |

If the lost voter has been replaced, its replacement holds the range, and has either a newer descriptor or the promotion in its log. So asking everyone must find it. The question is recall's own, so a node that holds the range
simply becomes a witness. Each answer also gives the highest node id that its sender has heard of, since the replacement may have joined after the disk was copied.
The three earlier rules, their record in the meta range and their gossip are deleted, and their scripts still pass.

## The price

A range with a lost voter and a restarted one now waits for any node in the cluster that is down, until it returns or is declared lost. Status names it. That takes three faults at once, and costs only time.
A replica asks 64 nodes every 200 ms, and not again those that knew nothing. In the simulator the range took a write 1.0 s after the restart with 7 nodes, 1.9 s with 300 and 6.2 s with 1,000 (one run each, of one range, in virtual time). A restart with no lost voter asks nobody new.

It also brought a stall of its own (seed 38238 at `d61503e`). A node was removed, and only it had heard so when the meta range lost one disk and restarted another. It serves nothing, so the canvass waited for it for ever.
A silent node is greeted anyway, and its answer that it is gone is now believed. A removal is also published at once. If such a node has been switched off before anyone heard, it must be declared lost.

## What no rule can do

Take three nodes. D joins while B is down, C's replica moves to D, C is lost, and A returns with a disk from before D. If D cannot reach A or B, they see exactly what a cluster of three sees
when one disk has died and the other two have restarted. Any rule that ever recovers from the second is wrong in the first. That is the assumption which remains in `docs/promises.md`.
