package budget

import "sync/atomic"

// BackupTrial has a bit for each way of pacing a backup that is on trial. journal/backup-latency.md has the results.
var BackupTrial atomic.Int64
