# Cluster time can stay wrong, after a minority starts alone or every machine was paused (open)

**Found by** independent models' readings of [wall clocks](../wall-clocks.md), and then shown in the simulator, whose own check excuses both runs.

**How it shows.** Three nodes of seven started alone with clocks an hour ahead, and stamped writes an hour late. After every machine was paused for a minute, writes were stamped a minute early.
Reads by timestamp stay right. A date names the wrong history, and commands refuse dates only while the clocks still disagree.

**Why no rule can give the right stamps.** Nodes that wake from a pause see every wall clock jump ahead of their monotonic ones. They see the same when a time service steps them all wrongly, and time that is ahead can never be taken back.
A minority that starts alone sees the same disks and clocks whether it was off for an hour or its clocks are an hour ahead.

| Option | Why it was not built |
|---|---|
| Take no writes until a majority of clocks, or an operator, has settled the time | A wrong time service would stop the whole cluster, and three nodes of seven could not serve the range that they hold. |
| Record the spans of cluster time in which the clocks disagreed, and refuse dates within them for good | It would close the wrong answer by date. It needs a stored form and a rule in every reader of dates, and was not tried. |

**Tests.** `TestMinorityThatStartsAloneBelievesItsClocks` and `TestWritesAreStampedEarlyAfterEveryMachineWasPaused` are expected to fail.
