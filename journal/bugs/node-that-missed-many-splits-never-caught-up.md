# A node that had missed many splits never caught up

**Found by** an independent test of the core. No release has it.

**How it showed.** A node was away while its range split into 200, and returned at a round trip of 40 ms. It kept its old replica and refused every snapshot. When another node died, all those ranges stayed at two replicas.

**Cause.** The [guard of a last copy](left-half-replaces-the-last-copy-of-the-right.md) asked about the split-off ranges one by one, under one limit of 5 s, and began again at each try.

**Fix.** One lookup cuts the keys at the ranges' bounds, and 128 parts are asked about at a time. Only each question has a time limit. A node must still answer for every key, so a wrong lookup costs only time.
Remembering how far an earlier try had come was not built: the check before an installation is there to be fresh.

**Cost.** One more lookup, if more than one split was missed.

**Test.** `TestDistantNodeGivesUpAReplicaThatMissedManySplits`.
