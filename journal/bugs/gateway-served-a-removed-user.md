# A gateway served its metrics and profiles to a removed user

**Found by** an independent test of rights.

**How it showed.** Two seconds after `ebb users remove` had succeeded, that administrator got `/metrics` and `/debug/pprof/goroutine` from a gateway. A node refuses at once.

**Cause.** A gateway remembers whose a token is for up to 5 s. That is harmless for data, since each request carries the token to a node. But it answers these pages itself.

**Fix.** Every page outside the API that needs a login asks the cluster again, as an etcd watch does. So a page that is added later is covered too.

**Cost.** One round trip to a node for each such page. A gateway that is cut off refuses its metrics at once, where it did after 5 s.

**Test.** `TestOwnPagesAreRefusedOnceTheirUserIsRemoved`.
