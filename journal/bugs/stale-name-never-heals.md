# A name that was stale for seconds stayed wrong

**Found by** an independent model, which tried other stores' published faults on Ebb.

**How it showed.** Three nodes with host names restarted on each other's IP addresses, and the names followed 5 s later. Nothing served 90 s after that.

**Cause.** A name is looked up only when it is dialled. The wrong node refused each request and acknowledged each packet, so both kinds of connection looked healthy and were never dialled again.

**Fix.** A connection for packets says which node and address it is meant for, and a node that has neither refuses it. On a connection for requests, the node says which address it advertises.
If that is not the one dialled, the first answer that it is the wrong node has the connection replaced, at a moment when it carries no call. Clients and relays use the same pool. The three fields are additions, which older clients ignore.

| Option | Why not |
|---|---|
| Refuse every connection that reaches another node id | One address is meant for two ids after a disk is replaced, and the new node's connections would be dropped for the old one's sake. |
| Refuse every connection whose node advertises another address | Clients use load balancers and other aliases. |
| Look every name up again periodically | A thousand clients of 300 nodes would ask for 300,000 names each time, and it does nothing behind a proxy. |

**Result.** The cluster was healthy 0.4 s after its names were right.

**Left open.** If two running processes advertise one name, a connection to the older stays until that process is stopped.

**Test.** `TestNamesThatWereStaleHeal`, on real processes behind forwarders that stand in for names. The simulator's network has no connections.
