# A preview waited for ever for the meta range

**Found by** seed 65013870, at `a8662c73`, which was still running after eight virtual hours.

**Cause.** A client waits for a preview for as long as the node says that it is at work and has had no setback. The plan gives each range 20 s, but its reads of the meta range had no limit. A node with a wrong MTU could read the small pages of the plan, and not the list of later rewinds that an undo needs.

**Fix.** Every request to the meta range that a preview makes gets those 20 s too. There are at least five such reads, so the limit travels in the context, and a new one cannot forget it.
A limit on all of a node's requests to that range would be simpler, but I had not checked which background work relies on waiting.

**Test.** `TestPreviewSaysThatItCannotReachTheMetaRange`.
