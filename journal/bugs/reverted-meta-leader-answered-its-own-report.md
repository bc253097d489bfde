# A reverted leader of the meta range answered its own report

**Found by** running the scenario of a reverted follower on the other nodes too.

**How it showed.** The meta range's leader went back, with its memory, to before an erasure, and was cut off. It noticed the revert at once, and still answered every kind of read of the past for the erased keys. That broke P11.

**A wrong guess.** A replica that leads counts as caught up, so I blamed a leadership that had outlived the revert. But a new life ends every leadership.

**Cause.** The node reports to the meta range as soon as a new life begins, and an answer ends its doubt about erasures. Whether it leads that range is read from a copy that was renewed only at each heartbeat. For that interval it still took itself for the leader, and answered its own report from the records in its old memory.

**Fix.** A new life withdraws the claim to lead before it raises the doubt. That also keeps the same answer from confirming the node's old users and dates.

**Test.** `TestFirstErasureHoldsAfterTheMetaLeaderIsReverted`, with a planted fault.
