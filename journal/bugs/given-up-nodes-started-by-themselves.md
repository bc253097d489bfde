# Nodes that had been given up started by themselves

**Found by** an independent test of the known faults, on real processes. We had known of it, and had made it an assumption.

**How it showed.** A recovery gave up four nodes of seven. They started again with their disks, cut off from the rest, and answered current reads with old values. They could also acknowledge writes that the cluster never saw.

**Cause.** A majority could start the cluster's time, and so could four timekeepers or the meta range's members. But a recovery may give up any of those sets, so being one proves nothing.

**Fix.** After a full stop the wall clocks set the time only once every registered node has answered, or an operator has attested that the silent ones have stopped. [Two histories](../last-resort-recovery.md#a-second-truth) show that a set may start by itself only if no recovery can give it up, and only the whole cluster is such a set.

| Option | Verdict |
|---|---|
| No small set starts | Release 0.4.0. Four nodes of 300 were enough, if they were timekeepers. |
| Only a majority starts | Built, and never released. It left this very case. |
| Two thirds start, and a recovery refuses to give up so many | Not built. It would throw away the last copies after the worst losses, and two recoveries in turn would get round it. |
| Do not wait for a node that was recorded as dead | Not built. That node does not know it, and can be a recovery's only survivor. |
| **Every node** | Chosen. |

A node that is registered but has not yet heard so can hear it only from a running cluster. An earlier trial stopped for good on that, so such a node counts as present if it answers with its folder's token.

**Cost.** Availability. After a full stop of more than three nodes, one that stays off keeps every range down until `ebb nodes trust --all`. Before, only its own ranges waited. That includes a node that died long ago and was never declared lost. `ebb nodes lost` also has to follow the trust.

**Not closed.** A node that never stopped knows the time, and can give it to others. No rule in the survivors can reach it, so the operator's word that the lost nodes have stopped is still needed.

**Tests.** `TestLostNodesNeverAnswerHoweverManyReturn`, `TestFullStopBesideALongDeadNodeEndsWithTrust` and `TestFullStopNeedsNoOperatorThoughNodesAreHalfJoined`.
Two tests had demanded the start that was the bug, and now demand the wait. Two tests of `ebb nodes lost` after a full stop now first trust a node that lacks the range, and then demand the same refusals.

A third passed by luck until a later change, since a node that returned just before its restart sometimes kept the time. It now trusts a node if none has.
