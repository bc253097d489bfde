# Commits kept going to a former leader

**Found by** seed 75034286 of the simulator, at `a1527cd4`.

**How it showed.** Node 2 had a wrong MTU and had stood aside. For 10 s node 3 delegated every try of a large transaction to it, though node 3 itself now led that range. None was answered.

**Cause.** What a router learned from an unanswered try was kept in the call, whose next step is a probe. But a commit is never sent twice, so its call ended there, and the next began with the same route. A dead node soon refuses to be dialled, which does lead to a probe. This one could be dialled, and lost only large messages.
The same held for a forwarded transaction, for any call whose deadline passed in its first try, and for a former leader that answered "unavailable". `Starter` also ignored the news that the node was down, which `Do` heeds, and sent its second try to the node that had left the first unanswered.

**Fix.** An unanswered try is noted with the route, and the next call for that range waits for a probe before it tries the same node. A caller that cancels notes nothing. `Starter` heeds the news.

| Option | Why not |
|---|---|
| A node tells its own router when it wins an election | It mends this seed, but not a coordinator without a replica, or a client. |
| Only heed the news | A node that loses large messages on one link is in no news. |
| Use the link's record of a lost path | Any small answer from that node clears it, for all its ranges. |
| Forget the leader | The guess at its successor needs it, and so do requests to many ranges. |

**Cost.** After a call has timed out at a sound leader, the next waits for one round trip more.

**Tests.** `TestCallsThatEndWithTheirFirstTryFindANewLeader`, `TestAStartedCommitIsNotSentToALeaderThatIsInTheNews`.
