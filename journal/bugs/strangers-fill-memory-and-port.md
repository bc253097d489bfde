# Callers with no login filled a node's memory and its port

**Found by** an independent model's reading of the libraries, and another's test of the suspected bugs.

**How it showed.** 24 connections with 4,000 unfinished logins each took a node of 256 MiB to 1.1 GiB. 8,200 idle connections shut out users, and after a break of 2 s the nodes could not find each other.

**Cause.** The port had one count for everyone, and refused the newest. gRPC's limit on calls is for one connection, and a call could wait for its request for ever.

**Fix.** Connections that have not logged in have a few seats of their own, and give way. Users cannot take the last sixteenth of the port. A stranger may begin eight logins,
and makes one HTTP request. A user's call counts against memory from its headers on, and ends if its request stops arriving.

Always evicting the oldest stranger was the first design. But when more clients connect at once than there are seats, each would be evicted in mid-handshake, and none would finish.
So a stranger has a second's grace against its own address, and none against an address with fewer.

**Cost.** An etcd client logs in by its first call. More idle ones than there are seats, 2,048 by default, displace each other until they make one.

**Test.** `TestWhoGetsASeat`, `TestIdleStrangersAreFewAndKeepNobodyOut`, `TestAProbeDoesNotKeepItsConnection` and `TestAStrangerMayBeginFewLogins`.
