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

Such a note stays open until the upgrade has ended, so all dates from it until then are refused, for good. Two cut-off nodes whose clocks are both wrong now leave a doubt too.

**What is left.** A write is held only by a node whose own wall clock disagrees. So a full stop within a second of the other clocks' step still hides it. So does a later one, if no majority is up and one of the clocks that are up agrees.
Closing the first needs a reading of most clocks for every write. In the second, the clocks that would decide are switched off. `TestFullStopHidesAStepOfOtherNodesClocks` shows both.

**Tests.** `TestDatesAreRefusedAfterAFullStopHidesThatTimeWasBehind`, with two planted faults, and `TestOneWrongClockLeavesNoDoubtAfterAFullStop`.

**Cost.** One reading of the wall clock for each acknowledgement. When a node's wall clock is stepped by over a second, its acknowledgements wait once for a majority of the clocks, for up to a second.
