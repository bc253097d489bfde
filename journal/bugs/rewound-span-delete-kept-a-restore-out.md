# A span delete that had been rewound kept a restore from bringing keys back

**Found by** an independent test of the operator's tools, on release 0.6.0.

**How it showed.** Damage deleted two invoices. Later somebody deleted their whole prefix, and rewound that. Once the slip had left the window, `restore --until` brought back nothing, and listed the invoices as deleted since.

**Cause.** A restore learns of later span deletes from the backups and from the ranges. It ignored the switches in the backups' records. Testing each record by itself would not have been enough: one backup may have the record from before a rewind, and the next backup or the range has it from after.

**Fix.** Both sources give every record with its last switch. For each key of a span delete, the record that was switched last decides. The simulator's check had allowed either outcome beneath any later span delete, and now allows only the right one.

**Cost.** A range also sends the records that are off. A node of 0.6.0 is sent what it was before.

**Tests.** `TestLiveRestoreKeepsOnlyTheSpanDeletesThatStand` and `TestLastSwitchedRecordDecidesASpanDelete`.
