package keys

// MaxListedDeletions bounds the transactions of one writer that a search of backups lists.
const MaxListedDeletions = 1 << 15
