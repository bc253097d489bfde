package pb

import (
	"cmp"
	"strings"
	"time"
)

// BackupURL returns the one spelling of a destination. An absolute path is a file:// URL, and there is no trailing slash.
func BackupURL(typed string) string {
	if strings.HasPrefix(typed, "/") {
		typed = "file://" + typed
	}
	return strings.TrimRight(typed, "/")
}

// IsFull reports whether the backup is the first of its chain.
func (id *BackupID) IsFull() bool { return id.GetFull() == id.GetAt() }

// backupSlack is how long a scheduled backup may take, on top of one whole period, before it counts as late.
const backupSlack = time.Minute

// Age returns how old the job's newest backup is, in microseconds. Until it has one, that counts from when it was asked for.
func (j *BackupJob) Age(now int64) int64 {
	for _, since := range []int64{j.Latest, j.Scheduled, j.Run.GetStarted()} {
		if since != 0 {
			return max(0, now-since)
		}
	}
	return 0
}

// Late reports whether a job is Behind, or has only increments because its full backup has long stored nothing.
func (j *BackupJob) Late(now int64) bool {
	run := cmp.Or(j.Paused, j.Run)
	return j.Behind(now) || j.Every > 0 && run != nil && now-run.Progressed > 2*j.Every+backupSlack.Microseconds()
}

// Behind reports whether a job has a schedule and has fallen behind it. The first backup may take many periods, and is not late while it makes progress.
func (j *BackupJob) Behind(now int64) bool {
	slack := backupSlack.Microseconds()
	if j.Latest == 0 && j.Run != nil && j.Error == "" && now-j.Run.Progressed < slack {
		return false
	}
	return j.Every > 0 && j.Age(now) > 2*j.Every+slack
}
