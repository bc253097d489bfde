package metrics

import "github.com/ebbkv/ebb/internal/base/pb"

// backups reports each destination. A cluster has only a few.
func (out sink) backups(list *pb.BackupJobs) {
	for _, job := range list.GetJobs() {
		add := func(name, help string, value float64) { out.add(name, help, value, "url", job.Url) }
		add("cluster_backup_age_seconds", "The age of the latest backup, or how long the first has been awaited.", seconds(job.Age(list.Now)))
		add("cluster_backup_period_seconds", "How often backups are scheduled; 0 without a schedule.", seconds(job.Every))
		add("cluster_backup_failing", "1 if the backup under way is held up, or the last one failed.", oneIf(job.Error != ""))
		add("cluster_backup_last_bytes", "The size of the latest backup.", float64(job.LastBytes))
		progress := 1.0
		if run := job.Run; run != nil {
			progress = float64(run.RangesDone) / float64(max(run.Ranges, 1))
		}
		add("cluster_backup_progress_ratio", "The share of the ranges that the backup under way has written; 1 if there is none.", progress)
	}
}
