package pb

// RestoreTagPrefix is followed by a LiveRestore's id in the tag of its writes.
const RestoreTagPrefix = "restore:"

// RestoreRecordPrefix is followed by that id in the key of its record in the meta range.
const RestoreRecordPrefix = "backup/restore/"
