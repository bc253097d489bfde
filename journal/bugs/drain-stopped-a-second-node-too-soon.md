# A Kubernetes drain could stop a second node before the first had caught up

**Found by** reading the manifests. The manual had a warning.

**How it showed.** A restarted node passed `/readyz` while it still lacked a range. The disruption budget would then let the next pod go, and the ranges that the two shared would stall.

**Cause.** A node cannot know what it lacks. Only [its leaders do](healthy-before-caught-up.md).

**Fix.** The manifests probe `/readyz?caught-up`. Until that has passed once, each probe has the node ask for the cluster's status, which now says of each node whether it is behind.
At first that missed a pod with a new volume, which is a new node with nothing to catch up on. So a node is also behind while an earlier one at its address is a member of a range. Counting only ranges with a majority was wrong: an independent attempt had the node pass during another's restart.

| Option | Verdict |
|---|---|
| Probe with `ebb status --check` | One node's fault would take every pod out of the service. |
| Change `/readyz` itself | A load balancer can use a node that is still catching up. |
| Another page | A pod of 0.4.0 would never be ready under the new manifest. It ignores a query. |

**Cost.** A pod joins the service `ebb-ready` at least one probe later. A node that is behind causes one status for each probe. A pod with a new volume stays out of that service until the repair is over. No real Kubernetes was run.

**Tests.** `TestHealthyOnlyOnceARestoredNodeHasEveryRange` and `TestNodeWithANewDiskHasCaughtUpOnlyOnceTheOldReplicasAreRebuilt`.
