package result

import "github.com/ebbkv/ebb/client"

// BackupChain is a full backup and its increments.
type BackupChain struct {
	From       client.Timestamp `json:"from" doc:"The earliest moment that it can restore."`
	Full       client.Timestamp `json:"full" doc:"The timestamp of its full backup."`
	To         client.Timestamp `json:"to" doc:"The latest moment that it can restore."`
	Increments int              `json:"increments"`
	Bytes      uint64           `json:"bytes"`
	Damage     string           `json:"damage,omitempty" doc:"Why its newest backup cannot be read."`
}

// BackupChainOf converts a chain.
func BackupChainOf(c client.BackupChain) BackupChain { return BackupChain(c) }

// BackupProgress is how far a backup has got.
type BackupProgress struct {
	Full       bool   `json:"full"`
	Ranges     int    `json:"ranges"`
	RangesDone int    `json:"ranges_done"`
	Bytes      uint64 `json:"bytes"`
}

// BackupJob is a cluster's backups to one destination.
type BackupJob struct {
	URL       string          `json:"url"`
	Every     float64         `json:"every_seconds,omitempty" doc:"Absent without a schedule."`
	FullEvery float64         `json:"full_every_seconds,omitempty"`
	Keep      float64         `json:"keep_seconds,omitempty" doc:"Absent if nothing expires."`
	Chain     *BackupChain    `json:"chain,omitempty" doc:"The chain of the latest backup."`
	LastBytes uint64          `json:"last_bytes" doc:"The size of the latest backup."`
	Age       float64         `json:"age_seconds" doc:"The age of the latest backup, or how long the first has been awaited."`
	Late      bool            `json:"late"`
	Running   *BackupProgress `json:"running,omitempty"`
	Error     string          `json:"error,omitempty" doc:"Why the running backup is held up, or else why the last one failed."`
	Hold      *BackupHold     `json:"hold,omitempty" doc:"The reader that keeps the oldest backups from expiring."`
}

// BackupHold keeps backups from expiring while they are read.
type BackupHold struct {
	Reader string           `json:"reader"`
	From   client.Timestamp `json:"from" doc:"Every chain that reaches this moment stays."`
	Until  client.Timestamp `json:"until" doc:"When it ends, unless its reader goes on."`
}

// BackupJobOf converts a job.
func BackupJobOf(j client.BackupJob) BackupJob {
	job := BackupJob{
		URL: j.URL, Every: j.Schedule.Every.Seconds(), FullEvery: j.Schedule.FullEvery.Seconds(), Keep: j.Schedule.Keep.Seconds(),
		LastBytes: j.LastBytes, Age: j.Age.Seconds(), Late: j.Late, Running: (*BackupProgress)(j.Running), Error: j.Error,
		Hold: (*BackupHold)(j.Hold),
	}
	if j.Chain.To != 0 {
		job.Chain = new(BackupChain(j.Chain))
	}
	return job
}
