# Two `nodes lost` at once took a range's last majority

**Found by** an independent model's test of the core's fixes.

**How it showed.** Two of a range's nodes were off, and both commands ran together. Both succeeded, and the range never served again, though every disk came back.

**Cause.** My guard looked at the registry before the transaction that changes it, so each command saw the other node as still there.

**The first fix was not enough.** The transaction repeats the check against the registry that it commits on. While the meta range is down there is no transaction, and both
commands still passed. A node also ignored the news in the answers that it got, so it could miss a loss that was long over.

**Fix.** Giving up a voter takes a turn from most of the nodes that would remain (`node/turns.go`), whether the meta range is up or not. Two such majorities share a node, and it gives
the second turn only with the news of the first loss. A call that gets too few gives them back, and tries again after a random pause. A turn of a call that has died ends after a minute.

| Option | Why not |
|---|---|
| Refuse while the meta range is down | That is when a node is most often given up. |
| Announce, and then look for other announcements | Two rounds, and both calls refuse without a further rule. |
| Take the turn from the range's own voters | They may be the nodes that are off, while the directory still knows the range. |

**Nor was that, beside a restart.** Turns were in memory, and a node answered the news of a loss before it had saved it. If the shared nodes restarted, a second loss passed, even after the first had succeeded.
A node now answers only once its disk has both. A stored turn lasts a minute from the next start. Refusing turns for a while after each start would have needed no file, but nodes are often given up just then.

Two majorities of the nodes that would remain need not share a node if their number is even. Each half of four nodes gave up one of the other (`TestHalvesGiveUpNoneOfEachOther`). A turn now takes most of all the nodes.

**What is left.** A call that is cut off just as it tells of its loss ends with an unknown outcome. If it is not repeated, and its node stays out of reach for a minute, its turn ends and another loss can pass. Both count once that node is back.
A turn without an end would instead block every loss for as long as that node is dead. `TestLossThatWasCutShortIsForgottenAfterAMinute` is expected to fail. A node of the second release grants every turn.

**Tests.** `TestLossesAtOnceLeaveAMajority`, `TestLossesAtOnceWithoutTheMetaRangeLeaveAMajority`, `TestTurnToLoseANodeOutlastsARestart` and `TestLossWithoutTheMetaRangeOutlastsARestart`.

**Cost.** A node that still votes somewhere cannot be given up while half of the nodes are down. Each loss takes two more rounds, of 125 ms each beside a silent node, and two small writes on every node.

**A swap.** The guard also counted only the voters that a move would end with, though a quorum needs the old majority too until it is over. It now uses the quorum rule of Raft's own group. An independent model suspected that from reading, and `TestLossCountsBothMajoritiesOfASwap` shows it.
