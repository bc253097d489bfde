# A recovery let a removed user back in

**Found by** an independent test of the operator's tools. The manual had a warning.

**How it showed.** A user was removed while one node of three was cut off. After a recovery from that node, the token read data again.

**Cause.** A revocation does without a few silent nodes, which stop serving users. A recovery made their old list the truth. Reading showed a second way in: once a node had given the others up, it needed no peer to check its users, even if the recovery got no further.

**Fix.** If no more nodes remain than a revocation may ever skip, which is four, the recovery sets `users_unconfirmed`, and only root is served until `ebb ranges confirm users`. A node counts lost peers until the meta range has recorded their loss.

| Option | Verdict |
|---|---|
| Suspend only if the survivor was out of touch | It cannot tell that from the others' death. |
| Suspend after every recovery of the meta range | It would lock the applications out of a large cluster whose nodes have every revocation. |
| A mark on each user | Every command on users would have to know it. |
| **One mark in the settings** | Chosen. Nodes, backups and a second recovery all carry it. |

The count first went by the nodes that the survivors knew. An independent attempt got past that by adding a node while they were cut off: `TestRecoverySuspendsUsersIfTwoOfFiveRemain`.

**Cost.** An operator's step, a field in the settings and one in the recovery's record, and a new request.

**Test.** `TestRecoveryKeepsUsersOutUntilTheyAreConfirmed`. The first fix did nothing if the nodes knew of no user, and an independent attempt brought one back from a backup: `TestRecoverySuspendsAUserThatOnlyTheBackupHas`.
