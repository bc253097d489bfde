# An abandoned range held up decommissions, losses, freezes and the check

**Found by** an independent model's test of `nodes lost`.

**How it showed.** After `--abandon-ranges` and a change of the meta range's leader, an unrelated node reached no replicas and stayed `decommissioning`. Once the abandoned range's last replica had gone too,
every plain `nodes lost` was refused, with the advice to use the flag, which turns the guard off for sound ranges as well. A freeze with keys in the range never finished, and `status --check` never passed again.
Reading for the same mistake found a rewind that had committed, and could then neither finish nor be cancelled.

**Cause.** Nothing recorded that a range is abandoned, so each of these took it for one that might come back.

**Fix.** The meta range records the abandoned keys, and every node gets them with the policy (`control/abandoned.go`). Decommissions, losses, freezes, committed rewinds and the mending of span deletes leave them out.
Status lists them as `range_abandoned`, which passes the check. A last replica is kept on disk, and is left out of its node's counts and lag.

| Option | Why not |
|---|---|
| `nodes lost` records the keys | It cannot know them while another node is silent, as the second of three is. The second release also gave up majorities, with no flag. |
| Each caller takes its own census | A loss cannot: with its node down, unreported keys may be that node's. |
| **The meta leader records them once every node has listed all its replicas, twice** | |

The mending had a census of its own, of four rounds of ordinary reports. Those leave out a range whose leader is elected and not yet ready, so a slow one could have passed for dead. The new census lists followers too.

**Wrong guesses.** The first version passed in the simulator, and on real processes under load a freeze still timed out: it waited for [the locks that the dead range had left](abandoned-range-leaves-locks.md).
And the mending read the record once for each pass, so it waited 5 s at the dead range for each batch, for a minute in all.

**Cost.** One new record, from cluster version 3. It is made about 3 s after the last loss, and not while another node is down. Until then all of this waits as before.

**Tests.** `TestDecommissionEndsBesideAnAbandonedRange`, `TestLastNodeOfAnAbandonedRangeIsDecommissioned`, `TestLossNeedsNoFlagBesideAnAbandonedRange`, `TestCheckPassesBesideAnAbandonedRange`,
`TestFreezeFinishesBesideAnAbandonedRange`, `TestRewindFinishesBesideAnAbandonedRange` and `TestOnlyKeysWithNoSoundRangeAreRecordedAsAbandoned`.
