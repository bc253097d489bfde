# After the upgrade, a node of the second release that had left still served removed users

**Found by** an independent model's test of the fixes to lost nodes and to revoking users.

**How it showed.** One node of four was decommissioned and left running, and the others were upgraded. At cluster version 3 a user was removed, and then read a new value through the old node's port for etcd.

**Cause.** The fix for this was only in the node that has left, and no upgrade touches such a node. The members served whatever came with a node's certificate.

**Fix.** A member refuses reads and transactions of users' keys to a node whose greeting names no version as new as the cluster's. It checks each request, since the connection may be older than the version.
Refusing the connection would have kept an old build from learning why it cannot start. A request does not name its sender, so refusing by the node's id would have needed the old build's help.

**What is left.** Until version 3 such a node behaves as it did in its release.

**Since then** the check has gone. An upgrade takes [a full stop](../full-stop-upgrade.md), and such a node cannot connect at all (`TestOlderNodeTakesNoPart`).
