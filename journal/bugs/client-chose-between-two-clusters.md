# A new client chose between two clusters

**Found by** an independent list of the promises, which saw that one had been weakened to allow it.

**How it showed.** A new Go client had three endpoints in each of two clusters, and used whichever three answered first.

**Cause.** Three votes were enough, so that a client of 300 endpoints would not dial 151.

**Fix.** A client that hears of two clusters refuses, and names the endpoints of each. It asks five endpoints at once, and waits 100 ms for all of those. It then needs five that agree, a majority, or all that answer.
It does without the rest only where that cluster's registry has a node. It asks any other, and keeps asking a silent one for 2 s. It first asked only once, and an independent test showed that the real transport gives up after 400 ms, unlike the test's network.

| Option | Verdict |
|---|---|
| Always ask a majority | Exact, but a fleet of new clients would make 50 times the handshakes. |
| A larger sample | If silent endpoints are replaced, the sample is of the quickest, and the nearer cluster always wins. |
| Let a majority outvote the rest | Built first. But two replaced nodes of three are a majority, and theirs is the empty cluster. |
| Wait for every endpoint | One machine that is off would cost every command 2 s. |
| Wait 100 ms for the last ones | Built second. An independent attempt to break it put the true cluster's endpoint 150 ms away, beside two of an empty cluster. |
| **Wait for those that the registry lacks** | Chosen. I had thought that a slow stranger looks like a member that is off, but only the member is registered. |

**Cost.** A client of three endpoints makes three handshakes in place of two, and waits 100 ms if one is silent. One stray endpoint now stops a client that lacks the cluster's id.
If the endpoints are proxies, a new client dials them all, and a silent one costs it [up to 2 s](silent-proxy-failed-short-calls.md). Calls with less time than the wait share it.

**The Python and TypeScript clients** spread their calls over both clusters, since HTTP named none. A client of several endpoints now first asks them all, refuses if it hears of two, and then names its cluster in every request.
It waits 2 s for a silent one. With 100 ms, a healthy endpoint 150 ms away went unheard.
Endpoints that name no cluster, as nodes of 0.4.0 do, count as answers and not as votes. "two clusters" in `test/clients` shows it.

**Not closed.** A client that [hears only another cluster](new-client-uses-another-cluster.md) within those 2 s cannot tell.

**Tests.** `TestNewClientNeverChoosesBetweenClusters`, whose two cases with proxies now allow for that cost, and `TestCallsWithLittleTimeShareTheWaitForASilentStranger`. The cases that had demanded outvoting now demand a refusal, in `TestEndpointsThatDisagreeAreAnError`.
