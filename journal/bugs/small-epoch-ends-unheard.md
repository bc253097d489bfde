# Three nodes could grow to four while two still ordered writes by echoes

**Found by** the growth model in `test/models/epochs`, on its first run. No release had it.

**How it showed.** A fourth node joins, learns of the named epoch, and seals node 2. Node 2 restarts from an old disk, and catches up from nodes 0 and 1, which have not heard of the epoch. Node 1 is then sealed, which makes two, and the epoch opens.
Nodes 0 and 2 are a quorum that knows nothing of it, and stamp a write below one that the new keepers have covered.

**Cause.** The design counted on the restart rule to give a restored node its seal back. That works only if another of the three knows by then.

**Fix.** Only a member of a small epoch ends it, and its own seal must be among those counted.

**Tests.** `TestEpochOpensOnlyWithEnoughSeals`, and the model's fault "a node that is not sealed itself opens the epoch".
