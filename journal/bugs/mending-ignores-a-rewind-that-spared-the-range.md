# The mending switched on a span delete that a rewind had taken back

**Found by** an independent model's test of upgrades and the operator's tools.

**How it showed.** On the second release: a bad delete, a bad deletion of its prefix, a split, and a rewind of the second. After the upgrade, a rewind of the first kept it, held by the deletion that had been taken back. It took about one round in ten.

**Cause.** A replica doubted a mended record only if its range had had a rewind since. But a rewind spares a range in which its planner sees nothing to switch, as when the record is mislaid.
The replicas that did have the record missed the switch in the same way.

**Fix.** The sender looks in the rewinds' records for the last one that could have switched the span delete. Each replica marks its record unsure, mended or its own, unless that rewind or a later one has switched it.
Until the mending has ended no range is spared, so no rewind can slip in between that look and the mending.

Going by the left range's last rewind would have been simpler. It misses a rewind of only the right half's keys.

**Tests.** `TestAMislaidSpanDeleteIsDoubtedAfterARewindOfItsKeys`, `TestMendingASpanDelete`, and a script in `fences.txt`.

**Cost.** More repairs beneath such records are refused, until the records leave the window. During the upgrade a rewind fences every range of its spans.
