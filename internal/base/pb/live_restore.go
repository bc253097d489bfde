package pb

// RestoreTagPrefix is followed by a LiveRestore's id in the tag of its writes.
const RestoreTagPrefix = "restore:"
