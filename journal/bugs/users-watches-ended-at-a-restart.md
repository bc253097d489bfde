# Users' etcd watches ended at a restart or a cut

**Found by** an independent test of the clients.

**How it showed.** On a secure cluster, every watch but root's ended with "no leader" when one node returned before the rest, or was cut off for 7 s.

**Cause.** A node that does not yet know its users refuses a login, and that became etcd's "no leader", after which its Go client gives a watch up. We had spared watches that error in one place, and for one of its causes.

**Fix.** One function words every refusal of a watch, and of the login that comes before one. It never says "no leader". That costs nothing.

**Test.** `TestUsersWatchOutlastsAFullStop`.
