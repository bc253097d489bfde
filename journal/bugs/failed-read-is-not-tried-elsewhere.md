# A read that a disk failed was not tried on another replica

**Found by** an independent model's test, as a lead.

**How it showed.** A read that met an I/O error reached the client as an internal error, though two sound replicas existed.

**Cause.** The replica passed the error on before it stopped the node, and a router retries no internal error.

**Fix.** It answers that it is unavailable, with the cause. A write whose lookup fails is left waiting, and is sent elsewhere as the replica stops.

**Test.** `TestReadThatTheDiskFailsGoesToAnotherReplica`. It was not rerun on real processes.
