# After an upgrade with `--abandon-ranges`, the mending never ended

**Found by** an independent model's test of the changes of members.

**How it showed.** A range of the second release lost two disks, and was abandoned so that the upgrade could finish. Every repair of a deletion was then refused for ever, in sound ranges too.

**Cause.** A node sends each [mislaid span delete](mislaid-span-deletes-outlive-the-upgrade.md) until every range with its keys has logged it. A dead range never does.

**Fix.** The node leaves out the keys that [the meta range has recorded as abandoned](abandoned-range-holds-other-work-up.md). Its cached routes will not do for that: two of an old route's nodes may have been lost one after the other,
and leaving out a sound range would revive deleted keys. At first each node took a census of its own.

**Test.** `TestMendingEndsBesideAnAbandonedRange`, on the released build.

**Cost.** Status still does not name an unfinished mending.
