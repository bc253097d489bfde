# A fix's changes could not be listed after an erasure or a restore

**Found by** an independent test of the operator's tools, on release 0.6.0.

**How it showed.** After one tenant's erasure, `ebb rewinds ID --changes` of a set failed for every other tenant. In a restored cluster it failed for every draft.

**Cause.** The listing worked the fix out again. That needs its expressions, which an erasure removes, or its draft, which backups lack and which expires. It also showed what the fix should have written, and so [hid what it had written wrongly](fix-wrote-the-keys-that-it-left.md).

**Fix.** The ranges list the versions that have the fix's tag and timestamp. Only conflicts are still worked out, and only if the record counts any. The client merges the two. If the conflicts can no longer be worked out, the listing gives the writes, and then ends in an error that says so. At first it ended quietly, and an independent test took it for whole.

**An option that lost.** Storing the conflicts would keep them listable too. But they can be millions, and they quote keys and expressions that an erasure would then have to reach.

**Cost.** A fix with conflicts is read twice. One without is no longer planned again. The query needs cluster version 7, and until then the listing is as it was.

**Tests.** `TestFixListsItsWritesAfterAnErasure`. `TestFixesInStorms` compares each fix's listing with the history of every key.
