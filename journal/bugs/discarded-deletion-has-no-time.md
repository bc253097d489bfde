# A discarded deletion from before the window was listed without its time or tag

**Found by** an independent model's test of the clients, once in its random histories with pins.

**Cause.** A deletion at or below the threshold reads as never written, since a replica may have collected it. The list of discarded writes used the same code. But an undo had brought this one back, so every replica held it.

**Fix.** That list shows the version as it is stored.

**Test.** `TestADiscardedDeletionFromBeforeTheWindowIsListed`.
