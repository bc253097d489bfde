# A write that a freeze refused said that its outcome was unknown

**Found by** an independent check of a record of clients' requests against the promises.

**How it showed.** A put to a frozen key had its connection reset once. It exited with 7, "may or may not have been applied, and then: the freeze refuses this write". An add on text did the same.

**Cause.** Once a try was in doubt, the router turned every refusal into an unknown outcome. But the anchor had already searched for the earlier try, found none, and barred it.

**Fix.** The anchor marks such a refusal as settled, and the router passes it on. The code alone would not do, since a node can call a request invalid before it reaches its anchor.
A freeze's refusal in one range is concluded as a failed condition is, so that no later leader accepts the earlier try either. So is a full disk's refusal of a retry. That may take a log entry of a few bytes, for which there is the ballast.

**Tests.** `TestRefusedRetryIsNotInDoubt` and `TestRetryThatAFullDiskRefusesIsNotInDoubt`. They deliver the first try after the cause has gone.
