# A restore redated the last erasure

**Found by** an independent test of the operator's tools.

**How it showed.** A restored cluster said that its last erasure was hidden at the time of the restore. So every repair of those keys since the erasure lost its `--where`, as if it might quote an erased value, and gained a false warning.

**Cause.** An erasure counts as hidden only once the destinations have been told, so their lists first have it with no such time. Later backups filled the time in, but wrote the list only if it had grown.

**Fix.** The list is written whenever it has changed. A backup does that after it has read the rewinds, so the list dates every erasure that was hidden before a rewind that the backup has.
If no backup follows an erasure, a restore still gives its own time, which is the earliest that it can vouch for.

**Cost.** One more small write to each destination for an erasure.

**Test.** `TestTheListLearnsWhenItsLastErasureWasHidden`.
