# Two `nodes lost` at once took a range's last majority

**Found by** an independent model's test of the core's fixes.

**How it showed.** Two of a range's nodes were off, and both commands ran together. Both succeeded, and the range never served again, though every disk came back.

**Cause.** My guard looked at the registry before the transaction that changes it, so each command saw the other node as still there.

**The first fix was not enough.** The transaction repeats the check against the registry that it commits on. While the meta range is down there is no transaction, and both
commands still passed. A node also ignored the news in the answers that it got, so it could miss a loss that was long over.

**Fix.** Giving up a voter takes a turn from most of the nodes that would remain, whether the meta range is up or not. Two such majorities share a node, and it gives
the second turn only with the news of the first loss. A call that gets too few gives them back, and tries again after a random pause. A turn of a call that has died ends after a minute.

| Option | Why not |
|---|---|
| Refuse while the meta range is down | That is when a node is most often given up. |
| Announce, and then look for other announcements | Two rounds, and both calls refuse without a further rule. |
| Take the turn from the range's own voters | They may be the nodes that are off, while the directory still knows the range. |

**Nor was that, beside a restart.** Turns were in memory, and a node answered the news of a loss before it had saved it. If the shared nodes restarted, a second loss passed, even after the first had succeeded.
A node now answers only once its disk has both. A stored turn lasts a minute from the next start. Refusing turns for a while after each start would have needed no file, but nodes are often given up just then.

Two majorities of the nodes that would remain need not share a node if their number is even. Each half of four nodes gave up one of the other (`TestHalvesGiveUpNoneOfEachOther`). A turn now takes most of all the nodes.

**Nor was that, after a call that was cut short.** A call that is cut off just as it tells of its loss ends with an unknown outcome. Its turn ended after a minute, and another loss could then pass.
A turn without an end would have blocked every loss for as long as that node was dead. So notices have replaced turns (`node/notices.go`). A notice excludes nobody and never expires.
A later call only counts its node as lost, so it is refused just if one of its ranges would depend on that node. The waiting and retrying have gone too. A node of the second release keeps no notices.

**Tests.** `TestLossesAtOnceLeaveAMajority`, `TestLossesAtOnceWithoutTheMetaRangeLeaveAMajority`, `TestLossThatWasCutShortStillCounts`, `TestLossThatFailedHoldsNoOtherBack` and `TestLossWithoutTheMetaRangeOutlastsARestart`.

**Cost.** A node that still belongs to a range cannot be given up while half of the nodes are down. Each loss takes two more rounds, of 125 ms each beside a silent node, and two small writes on every node.
If a call dies and is not repeated, and its node returns, the notice stays. A neighbour of that node can then be given up only once its replicas have been rebuilt.

**A swap.** The guard also counted only the voters that a move would end with, though a quorum needs the old majority too until it is over. It now uses the quorum rule of Raft's own group. An independent model suspected that from reading, and `TestLossCountsBothMajoritiesOfASwap` shows it.

**Later tests.** `TestRacingLossesLeaveEveryMajority` races two losses that each pass alone. The notices and the check at the commit each stop it, and with neither both pass.
Only the check at the commit sees a loss that gave no notice, as one with `--abandon-ranges`. `TestLossIsCheckedAgainAsItCommits` fails without it.
