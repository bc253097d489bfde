# A number in a refusal of 0.6.0 outlasts its purge (open)

**Found by** an independent test of purges during an upgrade.

**How it shows.** Release 0.6.0 words a counter's value into the record of a refused live restore. If its nodes purge that counter's erasure, before the upgrade or during it, the value stays in the meta range's files afterwards.

**Cause,** by reading. This build clears such records only while an erasure is unpurged, and trusts the older node's note that it has scrubbed its files.

**Not fixed yet.** No attempt has been built. Disowning the note alone would probably leave the scrub waiting for a record that nobody clears. The records must be cleared once at cluster version 7, and the files scrubbed after that.

**Test.** `TestNumberInARefusalOfRelease6OutlastsItsPurge`.
