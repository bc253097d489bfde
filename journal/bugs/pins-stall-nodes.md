# Pins within the limits stopped all writes, or the meta range's leader

**Found by** an independent model's test of rewinds and pins, and another's test of sizes and limits.

**How it showed.** With 200 pins of 256 keys, sixteen readers of pinned history made every put fail. With 80 pins of 256 keys of 4 KiB, the meta range's leader did none of its duties, even after a restart. Expiring pins is one of them.

**Causes.** Each read outside the window sorted the spans of all older pins about ten times, on the store's loop. And pins were limited in number, spans and key size, but not in the product, which is 2 GiB. The leader reads them all each second, within 2 s.

**Fix.** A node indexes the pins once when they change, off the loop, into the oldest pin over each key. Reads search that, and thresholds are raised from it. A pin's spans are widened to 64 KiB, or to 1 KiB once all pins take 2 MiB.
Users had the same product, so a large user can grow only while all take under 16 MiB.

| Option for the size | Why not |
|---|---|
| Refuse past a total | The stated limits with short keys are 10 MB, and 1,000 pins of keys of 64 bytes already took a node to 1.2 GiB. Any total that is safe would refuse pins that are legal. |
| One small size for every pin | A pin of a few hundred ordinary keys would hold far more history than it needs, on a cluster with no other pin. |
| Widen a pin outside the window too | It would claim keys whose history has gone. Such a pin is refused once all take 8 MiB. |

**Tests.** `TestCheckingAPinnedReadSortsNothing`, `TestPinIndexEqualsAskingEachPinOfEachKey`, `TestPinsWithinTheLimitsStaySmall`, `TestPinsThatCannotBeWidenedAreLimited` and `TestGrantsAreLimitedInBytes`.

**What is left.** A leader that finds them, or cannot read the records, widens the large pins that an earlier build stored, a few at a time (`TestLargePinsOfTheSecondReleaseAreWidened`). Without that, a cluster
which 140 of them had stalled stayed so after its upgrade. With it, one with 100 was healthy in 17 s, though its nodes of 256 MiB peaked at 932. Widening only after a failed first read left one with 100 unhealthy. At first only a new leader looked, and so missed those that older nodes stored during the upgrade. `TestLeaderWidensLargePins` has both moments, with and without a failing read.

Those outside the window keep their size, and must be released by name (`TestLargePinOutsideTheWindowKeepsItsSize` is expected to fail). Their keys are all that says which history exists, and cannot be said in fewer bytes.
Dropping some would lose history. Widening would claim history that has gone: replicas would refuse to read it, but new pins, repairs and the client's search for damage go by the pins, and so do clients of the second release. Large pins that are added at the same moment each count the total without the others.
