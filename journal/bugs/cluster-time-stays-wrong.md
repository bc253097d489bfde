# A date named the wrong history, after a minority started alone or every machine was paused

**Found by** independent models' readings of [wall clocks](../wall-clocks.md), and then shown in the simulator, whose own check excuses both runs.

**How it showed.** Three nodes of seven started alone with clocks an hour ahead, and stamped writes an hour late. After every machine was paused for a minute, writes were stamped a minute early.
Reads by timestamp stayed right. A date named the wrong history, and commands refused dates only while the clocks were still over 5 s apart. Nodes that started by the earliest of their clocks could be up to 5 s behind, with no refusal at all.

**Why no rule can give the right stamps.** Nodes that wake from a pause see every wall clock jump ahead of their monotonic ones. They see the same when a time service steps them all wrongly, and time that is ahead can never be taken back.
A minority that starts alone sees the same disks and clocks whether it was off for an hour or its clocks are an hour ahead. Of three clocks that are 4 s apart, any may be the one that the silent nodes agree with.

| Option | Verdict |
|---|---|
| Take no writes until a majority of clocks, or an operator, has settled the time | A wrong time service would stop the whole cluster, and three nodes of seven could not serve the range that they hold. |
| Translate dates by the recorded offset | That takes the wall clocks to be right, which is just what is unknown. |
| Accept only the dates at which a majority was seen to agree | Every failover of the meta range and every outage would leave dates that are refused for good. |
| Each node records when its own clock disagreed | The minority agrees with itself, and records leave with their nodes. |
| Record the spans that are in doubt, and refuse dates in them | Built. |

**Fix.** A doubt is a span of cluster time, kept in the meta range and in every node's policy. It has three sources.

- The meta range's leader notes each time that a majority of the clocks is within a second. When one is further off, a doubt begins at the last such note, and lasts until the next.
- A step records the span that it skips before it moves the time, since the leader may not have looked yet.
- A node that starts without a majority, or with the clocks split in halves, writes a file, as does one that takes its time from such a node. It tells whoever checks a date.
  When a majority bears the time out, and that has needed no correction in the same run of the node, the doubt is dropped. Otherwise it goes on record.

An age that reaches into a doubt which has ended is refused too, since after a step `-10m` is as wrong as a date.

**What a date still rests on.** It means what most wall clocks showed. If they were all paused too, and are put right only later, nothing shows when the error began. And while every node that shared a guess is off, the others know nothing of it.

**Tests.** `TestDatesAreRefusedAfterAMinorityStartsAlone`, `TestDatesStayRefusedAfterAGuessThatNobodySaw`, `TestDatesAreRefusedAfterAStartByASlowClock`, `TestDatesAreRefusedAfterAStartByHalfOfTheClocks` and `TestDatesAreRefusedAfterEveryMachineWasPaused`.
They replace two tests that demanded the right stamps. `TestGuessThatWasRightLeavesNoDoubt` and `TestOutageLeavesNoDoubt` hold the other side.

**Cost.** One small write to the meta range every 3 s. A step needs that range. While only a minority has started, dates since the stop are refused. When most wall clocks go wrong for a while, dates of that while stay refused, though cluster time was right.
