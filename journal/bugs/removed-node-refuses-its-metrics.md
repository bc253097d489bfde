# A fix made a removed node refuse its own metrics

**Found by** running the case of [the stale replica](stale-replica-ends-a-decommission.md) again, before any release had it.

**How it showed.** A script that watched `ebb_replicas` fall during a decommission ended on a 503.

**Cause.** A node that has left refuses every page that needs a login, since it no longer hears of users. That took in nodes without certificates, which have none.

**Fix.** Those serve `/metrics` to the end.

**Test.** `TestRemovedNodeWithoutLoginsServesItsMetrics`.
