# One silent proxy failed every command with a short timeout

**Found by** an independent attempt to break [the choice of a cluster](client-chose-between-two-clusters.md), which caused it.

**How it showed.** The endpoints were published ports, and one node of three was paused. Every command with a timeout of 2 s or less failed, and blamed a healthy range.

**Cause.** A new client waited 2 s for each silent endpoint that the registry lacked, and it lacks every proxy.

**Fix.** If the registry also lacks an endpoint that has answered, a silent one gets half of the call's time, from 0.4 to 2 s. A call that runs out of time meanwhile names the endpoint, and says to give the cluster's id.
Excusing as many endpoints as there are nodes down would not help when the proxy itself is down. Shortening the wait everywhere would weaken it where the registry does show a stranger.

**Cost.** Behind proxies, a call with under 4 s gives another cluster's endpoint less time to be heard.

**What is open.** A call that ends within a new client's first 0.4 s still fails. I tried the wait without its floor. A call of 250 ms then settled on its cluster beside a silent proxy, but it also chose the quicker of two clusters, where the other answered after 300 ms.
Until that answer arrives, the client has seen the same in both cases, so no rule can serve one and refuse the other. A failed call that says why is better than a write to the wrong cluster, so the floor stays.

**Tests.** `TestASilentProxyLeavesACallTimeForItsWork`, `TestACallThatASilentStrangerHeldUpNamesIt`, `TestAShortCallDoesNotPassOverASlowClusterBehindProxies`. `TestVeryShortCallFailsBesideASilentProxy` is expected to fail.
