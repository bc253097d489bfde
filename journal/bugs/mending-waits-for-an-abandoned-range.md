# After an upgrade with `--abandon-ranges`, the mending never ended

**Found by** an independent model's test of the changes of members.

**How it showed.** A range of the second release lost two disks, and was abandoned so that the upgrade could finish. Every repair of a deletion was then refused for ever, in sound ranges too.

**Cause.** A node sends each [mislaid span delete](mislaid-span-deletes-outlive-the-upgrade.md) until every range with its keys has logged it. A dead range never does.

**Fix.** The node leaves out the keys that can never be served again (`node/abandoned.go`). Its cached routes will not do for that: two of an old route's nodes may have been lost one after the other,
and leaving out a sound range would revive deleted keys. So every node must answer, four times in 4.5 s, and each time the keys must be unreported or in a range whose majority is lost.

**Test.** `TestMendingEndsBesideAnAbandonedRange`, on the released build.

**Cost.** In a cluster with a lost node, a node that has such records asks every node for its ranges before each attempt. Status still does not name an unfinished mending.
