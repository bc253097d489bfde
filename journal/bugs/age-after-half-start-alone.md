# An age was wrong after half of the nodes started alone

**Found by** comparing release 0.3.0 with dated epochs on the scenario of a test that had been weakened. No release had it.

**How it showed.** Two of four nodes go down in turn, so the other two become the timekeepers. They stop too, their wall clocks step by 10 s, and they start alone. An age that reached before the stop landed 10 s late.

The same comparison, with four seeds each, shows where the two builds accepted such an age:

| Clocks that step, and nodes that start | 0.3.0 | Dated epochs, before the fix |
|---|---|---|
| Two of four | Never | Always |
| All four, and two die after 0.5 s | Never | Never |
| The same, after 2 or 4 s | Never | Always |
| The same, after 8 s | Always | Always |

**Cause.** Release 0.3.0 refused every age if a full stop lay after the last confirmation by most clocks. Dated epochs replaced that with a round. But a round shows only that the timekeepers agree with the time, and here they had just set it.

**Fix.** While most clocks do not agree with the time, a node refuses ages unless it has heard of a confirmation from after its own start.
This also refuses them at a node that restarted alone beside a running one. Telling that apart would take a history of the time that is passed from node to node, which 0.3.0 had.

**What is no bug.** The last two rows differ only in how soon most clocks confirm the time. A step of every clock in a full stop leaves the same disks, clocks and messages as a longer stop,
so no build can refuse one and accept the other. The age then names the date that the clocks give it.

**Tests.** `TestAgeIsRefusedAfterHalfOfTheNodesStartAlone` and `TestAgeGoesByClocksThatAllStepInAFullStop`.
