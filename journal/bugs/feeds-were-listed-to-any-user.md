# Any user could list the named feeds and the backups' URLs

**Found by** an independent test of rights, on a secure cluster.

**How it showed.** `/metrics` gave both to a user with no rights. The list of pins gave a feed's name and owner to anyone with `history` over some of its keys.

**Cause.** Metrics were gathered with the node's rights, and a feed's pin was shown like any other.

**Fix.** Only an administrator of all keys gets those labels. Others get the same series, numbered. Leaving the series out would have silenced the alerts of every scraper that has no rights.
A feed's pin has no name or owner for a user who may not use the feed.

**Cost.** A scraper that wants the names needs the `admin` right. Numbers shift when a feed is added or removed.

**Test.** `TestFeedIsNamedOnlyToThoseWhoMayUseIt`.
