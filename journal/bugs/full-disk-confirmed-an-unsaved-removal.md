# A node with a full disk confirmed a removal that it had not saved

**Found by** an independent model's test of the fixes to logins.

**How it showed.** One node of three was stopped, and another program had filled a second one's disk. `users remove` succeeded. After a crash, those two came back without the third, and both served the removed user.

**Cause.** A node confirmed new users once its report had been answered. A failure to write them to the `cluster` file was only logged. The lease rests on every check meeting a node that knows, and this one had forgotten.

**Fix.** Such a node answers the leader's nudge with `DISK_FULL`, and a revocation counts it among the nodes that have not confirmed. Grants and status take that answer as a report: failing every nudge would have kept anyone from adding a user while one disk is full.

The `cluster` and `stopped` files now draw on the ballast too (`TestUsersAreSavedOnAFullDisk`).

**Cost.** A full disk whose ballast is spent delays a removal as a stopped node does.

**Test.** `TestANodeDoesNotConfirmARemovalThatItCannotSave`.
