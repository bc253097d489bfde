# A number in a refusal of 0.6.0 outlasted its purge

**Found by** an independent test of purges during an upgrade.

**How it showed.** Release 0.6.0 words a counter's value into the record of a refused live restore. If its nodes purged that counter's erasure, before the upgrade or during it, the value stayed in the meta range's files afterwards.

**Cause.** This build cleared the record when one of its nodes came to lead the meta range. But each node trusted its earlier note that it had scrubbed its files.

**Fix.** That note has an edition, and one from an earlier release does not count. So an upgraded node scrubs once more, after the old record has been collected.

**Not chosen.** Scrubbing again only if the meta range still has such a record would miss a node that is upgraded after the record has gone, or whose replica has moved.

**Cost.** In a cluster that has ever purged an erasure, each node reads its data once after the upgrade, and rewrites the files around the erased keys. A new erasure is purged only after that.

**Tests.** `TestScrubOfAnEarlierReleaseDoesNotCount`, and `TestUpgradeScrubsANumberThatRelease6LeftInARefusal` with `-tags long`.
