# `Update` missed a key that came and went

**Found by** an independent test of transactions.

**How it showed.** An update's function saw that an invoice had never been written. Meanwhile another writer created it, and deleted it under the tag `cancel`. The update committed without running again, and issued the cancelled invoice.

**Cause.** Its condition for an absent key was only that the key be absent.

**Fix.** The condition also carries the time of the deletion that was seen, and fails after a later one. `Unchanged` would have done that too, but takes a transaction off the fast path and counts towards its limit of conditions.

**Cost.** A new field in conditions. It was first sent always, on the wrong guess that 0.4.0 would ignore it, and an independent test found those updates refused.
A client now asks once for the cluster's version, and sends it only from version 5. A saved cursor's scope had the same mistake.

**Test.** `TestUpdateRunsAgainIfAnAbsentKeyCameAndWent`.
