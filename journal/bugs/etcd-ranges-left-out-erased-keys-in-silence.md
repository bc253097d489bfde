# etcd's ranges left out erased keys in silence, or went on counting them

**Found by** a review of the documents against the promises, and by an independent test of how Ebb uses its libraries.

**How it showed.** After an erasure, a range at an old revision gave fewer keys than it had before. Only a trailer said so, which most clients hide.
And a node that had served a page of 3,000 keys still counted 3,000 at that revision, while the others counted 2,000.

**Cause.** etcd's answer has no field for the notice. The node remembered counts on the ground that a revision never changes, and an erasure changes it.

| Option | Verdict |
|---|---|
| Refuse every range that crosses erased keys, unless a header says that the caller reads the trailer | Not built. Erased keys stay so for good, so one erasure would break every listing of its prefix for ever. A client whose watch is cancelled could not list again, and would keep the erased values in its cache. |
| **Treat an erasure as a deletion and a compaction of its keys** | Chosen. Every etcd client knows both. No answer is wrong, since at a later revision the keys do not exist. |

**Fix.** A range that names a revision, and crosses keys that the node did not yet hide then, fails as compacted. A remembered count is used only while the node has heard of no further erasure, and goes through the same check.

**Cost.** History across erased keys cannot be read in one range from before the erasure.

**A first try** went only by the time at which the whole cluster had hidden the keys. An independent test then showed that no paged listing could finish while an erasure waited for a dead node.

**Tests.** `TestARevisionFromBeforeAnErasureIsCompacted` and `TestAListingCanBePagedWhileAnErasureWaits`.
