# Late heartbeats made a restarted node take itself for a clone

**Found by** seed 63002806 with `-nodes 7`, at `2080aec2`. A node exited, saying that a copy of its folder had taken its place. There was no copy, and no answer was wrong.

**Cause.** The node lost its power before it had synced the number of its life, so its next life drew a lower one. That is usually mended within a second, once the higher life is silent.
But a bad network had held that life's heartbeats, and delivered them over three seconds. Each arrival made a neighbour report that the higher life was running.

**Fix.** A heartbeat does not show that its sender runs if it took a second longer than that life's quickest. No message changes, and the rule that keeps two lives from both counting does not use this report.

Waiting longer than three seconds would only have moved the limit. I first asked for a recent echo instead, and `TestOriginalOfACloneStops` failed: the neighbours that still reach the original cannot reach the clone, so it echoes nothing of theirs.

**Test.** `TestLateHeartbeatsOfAnEndedLifeStopNoOther`.
