# A full stop hid that cluster time had been behind

**Found by** an independent model's test of the core.

**How it showed.** Every wall clock stepped 20 s forward, a key was written, and all nodes restarted. A read at a date 10 s before the write then had it, and no doubt was on record.

**Cause.** Only the meta range's leader recorded a [doubt](cluster-time-stays-wrong.md), every 3 s and not at all while that range was down. The start took the whole gap to the wall clocks for the length of the stop.

| Option | Verdict |
|---|---|
| Doubt all that follows the last confirmation before a full stop | Every outage would leave dates that are refused for good. |
| Each node notes when its own wall clock disagrees | One wrong clock would do the same. |
| Look every 100 ms | A write and a crash still fit in between. |
| A node whose wall clock leaves cluster time asks the others, and notes a majority before it acknowledges a write | Built. |

**Fix.** The note is the file `doubted`. The node tells it to whoever checks a date, and hands it to the meta range when it can. A node that acknowledges nothing looks once a second.

**A first try** asked once. A running node was missed behind a relay that had died, which left no majority and no note. It now asks again for a second.

**Three more ways** were found by an independent model's test of cluster time.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The clocks stepped while the meta leader waited for a stalled node. The doubt on record was 1 s long. | Its readings, from before the step, ended the doubt that the nodes had just recorded, and they had dropped their notes. | A confirmation ends only a doubt that was recorded before the clocks were asked. | `TestLateConfirmationEndsNoNewDoubt` |
| Two nodes of four were dead, and there was no doubt after a restart. | Only a majority was noted. | So are two or more clocks that all disagree, if too few answer to tell. | `TestDatesAreRefusedAfterHalfOfTheNodesSawWrongTime` |
| `ebb clock step` during an upgrade left no doubt. | Nodes watched their clocks only from cluster version 3. | They always do, and keep the note until it can be recorded. | `TestStepDuringAnUpgradeLeavesADoubt` |

Such a note stays open until the upgrade has ended, so all dates from it until then are refused, for good. [Two cut-off nodes](cut-off-pair-leaves-a-doubt.md) whose clocks are both wrong make a provisional one.

**When the writer's own clock was not stepped,** nothing held the write, so a full stop within a second still hid the others' step. So did a later one, if no majority was up and one clock agreed.
I had thought that this needed a reading of most clocks for every write. But a write already waits for word from all nodes but one.

| Option | Verdict |
|---|---|
| At the start, doubt the outage if any clock disagrees | It misses the likeliest case, in which the time service reaches the last clock too. |
| A node holds its answer to an announcement until it has asked the others | Built, from four nodes on. |
| Three nodes make no announcements, so hold the packets instead | A slow disk or a silent node would cost leases. |
| Mark the packets, and have their receiver ask before it acknowledges | Built, for three nodes. Among 300, every neighbour would ask all. |

If too few answer within 100 ms and any of those disagrees, the node makes a provisional note, which refuses no date by itself. It is dropped once enough clocks answer and some node's time has been steady since. A node inherits that from the one that gives it the time, so rolling restarts leave no doubt.

**A first try** made no note at a node that heard only itself. One seed in twelve had a dead relay just then, and the write was acknowledged without it.

**A lead that repeated.** Nodes with wrong clocks joined and made those the majority, and a write and a full stop followed at once. The same fix covers it.

**What is left.** The stepped clocks must belong to nodes that the write does not wait for: those that are off or out of reach, or the one that it may pass over. They must stop before they have asked the others and synced the note, or be off already.
Every disk and clock is then as after a longer outage, so the only fixes are to refuse the dates of every outage, or to stop writes without a majority of all nodes. `TestFullStopHidesAStepOfClocksOutOfReach` shows it.

**Tests.** `TestDatesAreRefusedAfterAFullStopHidesThatTimeWasBehind`, `TestFullStopHidesNoStepOfOtherNodesClocks` and `TestFullStopHidesNoWrongClocksThatHaveJoined`, with four planted faults.
`TestOneWrongClockLeavesNoDoubtAfterAFullStop` and `TestOneWrongClockBesideADeadNodeRefusesNoDate` hold the other side.

**Cost.** One reading of the wall clock for each acknowledgement, announcement and packet. When a node's wall clock is stepped by over a second, writes wait once for a majority of the clocks: as a rule a round trip, and beside dead nodes 100 ms and a sync.
A full stop or a step while a note is provisional leaves a doubt, though the one wrong clock may have been all that was wrong.

**Closed by [dated epochs](../dated-epochs.md),** which replace the notes described above. A write needs a quorum of the timekeepers, whose wall clocks define its date. The clocks of machines that are off no longer count. `TestClocksOutOfReachDateNoWrite` checks both halves.
