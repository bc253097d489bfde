# A node with an old disk left erased keys out of a search in silence

**Found by** simulator seed 53005113 with `-nodes 3`, at `724aa4a7`.

**How it showed.** A node came back with a disk from before an erasure. 120 ms later it answered a search of transactions, and did not say that keys were erased. The ranges had left the keys themselves out. By reading, a preview's account could also have named them.

**Cause.** Ranges give a plan their erased keys, since a repair must see whole transactions. Only the coordinator's own list keeps them out of an answer. Replicas doubted that list after a restart, but the coordinator did not.

**Fix.** Until it has heard from the meta range in this life, a node answers no preview or search, and reads out no rewind's record that names keys. It waits half a second at most, and then sends the caller to another node.
So while the meta range is down, only nodes that have not restarted since can preview.

At first the answer to a start or a cancellation did not wait, so that a request which had changed something was never refused. But a record names keys only once its job is decided, and such a request then changes nothing. They now wait too.

An account also has the prefixes that hold transactions, and those outside the spans. A prefix such as `user/ada/` can be the very name that was erased, so those are dropped as well. So is the key in the error about too many adds.

**Not tried.** Ranges could name their erased keys to the plan, which would need no meta range. That would have to reach plans that are kept, and counts that other nodes make.

**Tests.** `TestOldDiskCoordinatesNoSearchOfErasedKeys`, `TestNoAnswerAboutAJobNamesAnErasedKey`.
