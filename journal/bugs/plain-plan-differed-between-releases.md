# Amid an upgrade, a plain rewind's plan meant something else at the next node

**Found by** an independent test of the operator's tools. It came with [the fix for counters](repair-set-back-unrecognised-counters.md).

**How it showed.** A new node's preview left `counter/`. Its plan, posted to a node of 0.4.0, set the counter back.
And a rewind with `ignore_always_leave` that was sent again to the other release was told that its token had another plan.

**Cause.** The plan relied on its receiver to add what the settings leave, which 0.4.0 does only with a filter. The two releases also recorded one request differently.

**Fix.** A confirmed or saved plan without a filter names all that it leaves. Below cluster version 5 its job is recorded as 0.4.0 would, and a token matches in either form.

**What that missed.** A plan that was never previewed left the counters only at a new node, so an old node called its resend another plan. So did every node after `--stop-leaving`.
The request now says which left keys its client added. The record lists just those as always left, and 0.4.0 leaves them out of its comparison. A Go client that an old node refuses asks for the token's rewind without them.

**Cost.** A field in the request. I took 0.4.0 to ignore it, but it refuses it, so the client then sends the request without. So if a program is rebuilt before the nodes are upgraded, against the manual, an old node records the added keys as asked for. A resend after a change to the setting is then a conflict that names the rewind.

**Test.** `TestAPlanMeansTheSameToNodesOfBothReleases`.
