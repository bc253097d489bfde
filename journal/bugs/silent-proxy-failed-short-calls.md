# One silent proxy failed every command with a short timeout

**Found by** an independent attempt to break [the choice of a cluster](client-chose-between-two-clusters.md), which caused it.

**How it showed.** The endpoints were published ports, and one node of three was paused. Every command with a timeout of 2 s or less failed, and blamed a healthy range.

**Cause.** A new client waited 2 s for each silent endpoint that the registry lacked, and it lacks every proxy.

**Fix.** If the registry also lacks an endpoint that has answered, a silent one gets half of the call's time, from 0.4 to 2 s. A call that runs out of time meanwhile names the endpoint, and says to give the cluster's id.
Excusing as many endpoints as there are nodes down would not help when the proxy itself is down. Shortening the wait everywhere would weaken it where the registry does show a stranger.

**Cost.** Behind proxies, a call with under 4 s gives another cluster's endpoint less time to be heard. A call with about 0.4 s or less still fails.

**Tests.** `TestASilentProxyLeavesACallTimeForItsWork`, `TestACallThatASilentStrangerHeldUpNamesIt`.
