# Idle etcd clients evicted each other and reconnected without end

**Found by** an independent model's test of the fixes to the port.

**How it showed.** 1,200 idle clients with valid logins made 2,000 TLS connections a second to three nodes of 512 MiB. Half of the probes failed, and some puts.

**Cause.** The client connects to every endpoint and logs in at one. Its other connections were strangers. Past their limit each newcomer evicted one, which dialled again at once.

**Fix.** Once a quarter of the strangers' seats are taken, a new HTTP/2 connection is parked: the port sends it empty settings and answers its pings, and gRPC gets it only
with its first call. The parked have their own limit, count as strangers again after 8 KiB, and give way when the port is full.

Two ideas were dropped untried. A higher limit for strangers gives up the bound on their memory. Evicting with GOAWAY fails no call, but the client still dials again.

**Cost.** The parked may hold up to an eighth of the node's memory, by an estimate of 32 KiB each. Past four for each MiB, or past the port's limit, the evictions return.
A parked client's own settings are not acknowledged until its call, so a library that times that out will reconnect.

**Test.** `TestIdleEtcdClientsDoNotDisplaceEachOther`, `TestTheParkedAreBoundedAndGiveWay` and `TestAnIdleClientIsAnsweredAndItsGreetingKept`.
