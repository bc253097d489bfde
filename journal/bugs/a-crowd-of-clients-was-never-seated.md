# Thousands of clients that started together were never all seated

**Found by** [a trial of 9,000 new clients](../warming-clients.md#what-still-fails) at three nodes. Most calls failed for as long as it ran.

**Cause.** Each of ten processes began 2,700 handshakes at once. Each handshake held one of a node's 2,048 seats for strangers while it waited for its own process. The node evicted it after a second, and it began again.

**Fix.** All the clients of a process make at most 64 connections to one address at a time. A silent address holds up no other.

These are single runs on eight very busy cores. The clients need 27,000 connections.

| Design | Dials | Outcome |
|---|---|---|
| As it was | 139,000 in 40 s | 97% of the calls failed. |
| A dial first takes a turn at the handshakes' gate | 178,000 | 37% failed, and they were still dialling. |
| That, and a stranger's second of grace grows with the node's backlog | 189,000 | 57% failed. |
| That grace, and the limit | 27,400 | Normal after 16 s |
| **The limit alone** | 27,000 | Normal after 21 s |

The last two waste no dial, so the grace had nothing to do, and went. It might matter for 9,000 separate processes at a node that takes over a second for 2,048 handshakes. That has not been run.

**Cost.** None for a process of up to 64 clients.

**Test.** `TestClientsOfOneProcessTakeTurnsToGreetANode`.
