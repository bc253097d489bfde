# Advancing the counters skipped the deleted ones

**Found by** reading the command beside [the rule for deletions](../declared-counters.md#one-rule-for-deletions).

**How it showed.** A counter was deleted at 7 and backed up. After a whole restore, `ebb counters --advance 100` left it at 7, so any number that it had issued since the backup would be issued again.

**Cause.** The command found the counters with a scan, which lists only the keys that exist. It was written before a deletion kept its number.

**Fix.** A scan can ask for such deletions too, and the command adds to them as to the others. They come back as keys, since the only write that leaves one deleted needs the admin right.
The query that makes a full backup lists them already, but it needs the history right over all keys, which a user who draws numbers does not have. The new option needs the rights of an add.
A counter that was deleted at 0 keeps nothing, and is like one that was never drawn.

**Tests.** `TestAWholeRestoreAndARecoveryOfferToMoveCountersAhead` and `TestADeletedCounterIsMovedAheadByWhoeverMayDrawIt`.
