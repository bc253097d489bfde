# A tag that began with `restore:` escaped every check's freeze

**Found by** an independent test of rights.

**How it showed.** A user with only `write` broke a check 40 times under the tag `restore:trash-v2`, and was never frozen.

**Cause.** Checks spare repairs, and took that prefix for a restore's. Only a client of release 0.5.0 writes with it, so the nodes cannot refuse it as they do the tags of fixes and rewinds.

**Fix.** The tag is spared only while the cluster has a record of that restore, written within the last minute. Only an administrator can write one.

**Tests.** `TestCheckFreezesATagThatOnlyLooksLikeARestore`.
