# A purge missed a node that was given the meta range after its scrub

**Found by** an independent test of the operator's tools.

**How it showed.** A rewind's `--where` quoted a value, whose key was then erased. While the purge waited for the meta range's old records, a member of that range was decommissioned. The erasure was listed as purged, and the value was in a table of the node that had taken its place.

**Cause.** A node without the meta range ends its scrub at once. The snapshot then brought the old versions of the rewind's record. Only a logged deletion of erased keys called for another scrub, and the meta range logs none.

**Fix.** A node that accepts an offer of the meta range during a purge voids its scrub, in memory and on disk. A scrub waits for that snapshot before it looks at the range. No format or protocol has changed.

**Cost.** One more scrub of that node.

**Suspects.** Snapshots of other ranges voided nothing, since steady rebalancing could then keep a purge from ending. Their premises are blanked as they arrive, and a deletion that they lack calls for a scrub once it is applied. Two gaps were suspected from reading, and [the first was real](purge-missed-a-late-snapshot.md):

- A node could confirm between installing such a snapshot and applying the deletion.
- A snapshot could bring a rewind's staged numbers of another range's erased keys, which a split copied, from a sender that has yet to drop them.

**Test.** `TestPurgeReachesANodeThatIsGivenTheMetaRangeAfterItsScrub` fails on 20 seeds of 20 without the fix, and passes on 40 with it. No test aims at an offer during a scrub, or at a restart just after the snapshot.
